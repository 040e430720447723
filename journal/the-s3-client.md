# The S3 client: what its errors show, what is repeated, and what a prefix means

Refusals are cut down beneath the library, where the request's own credentials are known. Commands repeat every kind of request above it. A prefix is literal, and what was stored under its escaped form is still found.

| Question | Option | Verdict |
|---|---|---|
| Where to hide credentials | In each place that prints an error | No. There are logs, the status, answers of the API and four commands, and the next place would leak |
| | Above the library, by the credentials in the environment | No. A role's credentials are in no variable, and may have changed since the request |
| | **In the library's HTTP layer** | Built. It also covers the service that gives out credentials |
| How to wait out errors | Raise the library's retries | No. They must fit a waiting client's 2 s in a node, and they omit 400 `RequestTimeout` and silence |
| | Begin a single backup afresh, as a follower does | No. It helps neither `prepare` nor a listing, and under steady errors no round would ever end |
| | **Repeat each request, in a layer round the store** | Built |
| What a prefix means | Refuse the characters that were escaped | No. It would strand what is stored there |
| | Always read both spellings | Built for the archive, whose nodes may not list. Not for a backup, whose manifest is swapped in one place |
| | **Find a backup's spelling once, by its manifest** | Built |

## Errors

A refusal of temporary credentials quotes the session token, plainly and in hexadecimal, and the library put the whole body in its error. On `c4310433` the token was in the nodes' logs, the status, and the errors of a follower, a backup and a restore.
Only the code and the message are kept now. Each credential in them is replaced. If 12 letters and digits in a row of one are still there, or a like part of its hexadecimal or Base64 form, the whole text is hidden.
A body that is not S3's XML, such as a proxy's page, is dropped. Other errors show their chain of causes, which is where an untrusted certificate is named.

**Cost.** An error no longer has the request's URL, or the identifier that AWS's support asks for.

## Repeating

Three seconds of 503, or one `RequestTimeout`, ended a single backup after about 1.2 s. Only downloads were repeated, and only by `restore` and `prepare`.

- A refusal counts as an answer. Before, a store that throttled the very first request was taken for a misnamed one, and got only a second try.
- An upload that got an error may have been stored, and its repeat then fails its own condition. The library's retries do this too, unseen, so the HTTP layer counts the tries.
  If there was more than one, the object is read, and the upload has succeeded if it has the same bytes. A manifest holds its writer's claim, so a rival's is never the same.
- S3 forgets a multipart upload once it is complete. If a repeat of the completion finds no upload, the object's last bytes are compared.
- A listing goes on after the last key that it gave.
- A follower repeats in this way only while it opens the backup. After that it has its own loop, which begins afresh and never gives up. It does exit for `ExpiredToken` if its credentials are fixed, since no retry can have others.

**Cost.** A single backup to a store that has answered and then keeps failing now takes 5 minutes to fail, unless it has a `--patience`.

## Prefixes

The library's `Path::from` turned `zürich~1` into `z%C3%BCrich%7E1`. A backup that was copied to that prefix by another tool was not found, and a bucket's rules for the prefix missed what Hopwire wrote.
A node of `c4310433` looks only under the escaped keys, so nodes upload there until protocol 27 is in force.
If both spellings hold a backup, either may be the stale one, so the command refuses to guess.

**Cost.** Nothing for a plain prefix. Otherwise a command makes two more requests at its start, and a read of an old file of the archive makes one more.

## Tests

The cases `s3_errors_show_credentials`, `s3_error_hides_its_cause`, `passing_s3_errors_fail_a_command` and `s3_prefix_is_escaped` in `lab/cases/copies` each show their bug on `c4310433`.
Multipart uploads and the archive's two spellings have scripted tests in `machine/src/archive.rs`. S3 itself was never used: every server was a stand-in.
