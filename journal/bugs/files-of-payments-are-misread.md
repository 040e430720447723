# Files of payments were misread

**A file is now sent as a person would read it, or none of it is sent.** A tester, which was a language model, showed each of these with the exit code 0 or a passed `--check`.

| The file | What happened | The fix |
|---|---|---|
| One memo is `"Blue Bar rent`, and a later one is `27" monitor` | The rows between them became one memo, and two of four payments were dropped | Each row is held against its own text, so nothing but blanks may follow a closing quote |
| The later memo is `monitor 27"`, which makes valid CSV | The same | A row is refused if two of its lines each have an object's id and one of its messages |
| Semicolons, and a decimal `1.250` | 1.25 was paid | Such a decimal is refused unless the delimiter is a comma |
| Columns `amount` and `arguments.amount` | The later was paid | Columns are compared by their arguments |
| An empty key, or one of 300 characters | The check passed, and the other rows were paid | The command and the nodes share `request_key::read` |
| A title, another encoding, or lines that end in a carriage return | The message named the wrong cause or line | Each is named |
| Control characters in a name | They reached the terminal | The command's `eprintln!` escapes them everywhere, as its standard output did |

## What else was weighed

- Counting the delimiters in each line of a cell would also find swallowed rows, but refuses an address of two lines with many commas.
- A lone quote within a cell that does not begin with one, as in `27" monitor`, used to be refused as unmatched. It is now plain text.
- A blank after a comma stays in a text, as RFC 4180 has it. Trimming it always would change what a program's CSV writer leaves unquoted. So it is trimmed only if the heading is padded too.
- In a file of JSON, a fault in a message or its arguments still rejects only that send. The manual promises it, and a file that is sent again after a deployment must still get its receipts.

## Cost

A sound file with tabs or semicolons and prices of three places must now write four. The changelog has the step.

## Tests

They are in `crates/cli/src/send/table.rs` and `file.rs`. The terminal's is at the end of `a_file_that_another_operator_has_sent_is_not_paid_again_and_steers_no_terminal`.
