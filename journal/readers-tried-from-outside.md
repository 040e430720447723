# The readers of the record, tried from outside

**Outcome.** A tester who wrote none of them tried the feed, statements, `show`, `replay`, the paging of histories, a split's shared history and the modules' files. No page had a gap, a repeat or another firm's data.
Three faults were found and mended, and so was a race in a test.

| Fault | Mend | Test |
|---|---|---|
| A following backup fell 8 to 16 s behind a busy controller, and kept falling | It stays on pages of 4 MiB | `nodes_that_were_busy_or_down_are_asked_again`, `a_token_for_backups_gets_pages_as_large_as_any_operators` |
| A feed that was still below a restore's cut was told to start again from that cut | The clients drop the suggested cuts, and ask again from their own place | `a_restore_stops_only_a_reader_whose_own_place_is_above_its_cut`, in three languages |
| A member's text could steer an operator's terminal | The one function that prints spells such characters out | `no_command_gives_a_members_text_to_the_terminal_to_obey` |

## How far a backup is behind

Nobody had measured this. `lab/measure/backups follow` takes the age of each cut just before the next is saved, which is when a restore would lose most. The benchmark's check follows each load, and is included.
The machine's load average was 35 to 300 on 32 cores, so the rate that eight cores could settle varied from run to run. Each row is one run, and the builds were trial builds.

| Code | Token | Offered | Settled | Median age, s | Greatest, s |
|---|---|--:|--:|--:|--:|
| Before | The generator's own | 8,000 | 8,005 | 0.7 | 0.9 |
| | | 15,000 | 14,991 | 1.2 | 2.3 |
| | | 22,000 | 16,219 | 11.9 | 16.3 |
| | | 25,000 | 14,632 | 9.5 | 16.6 |
| | | 35,000 | 12,258 | 1.4 | 11.0 |
| | The same, to a shared disk | 10,000; 20,000; 30,000 | 9,072; 17,068; 14,937 | 1.7; 2.1; 6.0 | 4.7; 6.4; 10.1 |
| Before | With the scope `backup` | 15,000, twice | 14,933; 15,024 | 1.2; 1.3 | 1.9; 1.6 |
| | | 22,000 | 19,748 | 5.0 | 7.8 |
| | | 25,000 | 21,716 | 5.3 | 9.8 |
| | | 30,000 | 30,184, all in time | 5.1 | 8.6 |
| After | With the scope `backup` | 15,000, twice | 14,989; 15,037 | 0.8; 0.8 | 1.0; 1.0 |
| | | 22,000 | 22,174 | 1.4 | 2.1 |
| | | 25,000, three times | 19,002; 16,795; 22,122 | 1.9; 1.6; 1.4 | 2.5; 2.6; 3.2 |
| | | 30,000, twice | 22,953; 21,813 | 1.9; 1.7 | 2.8; 2.6 |
| | | 40,000 | 17,751 | 1.9 | 2.7 |
| | The same, to a shared disk | 15,000; 15,000; 25,000 | 14,192; 12,923; 9,612 | 1.9; 1.7; 2.1 | 2.5; 3.2; 3.0 |

**Wrong guesses.** We first suspected the backup's disk, and then the low priority of the threads that gather pages. A backup in memory fell as far behind. A log of each request showed the cause at once: the busiest range's pages shrank from 4 MiB to 512 KiB, and stayed so.

A range is read one page after another, and each page takes a round trip between regions for its date. So with 60 ms, pages of 512 KiB can carry 8 MB a second at best, and they carried about one in an overload. There were two ways to get them:

- **Three failures in a row** turned the copier from the controller's own nodes to the nodes that the operator had named, and nothing turned it back. Those nodes pass pages on, which must be small. Three answers of `overloaded` took 1.3 s, and an election can give three failures too. The release has the same rule.
- **A token with scopes** never got large pages, since the rule had been changed from "an operator" to "exempt from shares". The manual recommends such a token. Its pages are now as large as a quarter of its memory quota allows.

| When to go back to the controller's own nodes | Verdict |
|---|---|
| At every request | A backup that cannot reach their addresses would wait for three timeouts for each page |
| After a fixed time | It would do that once in each period |
| **Only if they have ever answered: at once after an answer, and 20 s after silence** | Built |

The two mends were not measured apart. The runs with the generator's token show only the first cause, and the second alone can explain the run in which all 30,000 were in time.

**The aim that a backup costs trades under a tenth of their rate is not shown.** Five pairs of runs, without a backup and then with one, settled 13,953 and 12,923; 15,432 and 9,612; 24,319 and 16,795; 20,764 and 22,122; and 25,155 and 21,813.
Nearly all were overloads, in which a small cost can lower the rate by much, and the machine was busy. But four of the five are lower. It needs the sustained rate on a quiet machine, with and without a backup.

## A feed that reads ahead across a restore

A client asks for spans that end at cuts which a node has suggested. If the cluster was restored meanwhile, a suggestion of the old cluster can lie above the restore's cut while the reader is still below it.
The answer was `abandoned_history`, whose message says to start again from the restore's cut. On real processes, a slow Python reader got that after 7,379 of 7,501 transactions, and would have skipped 122. It now gets all of them.
A first try with the cut further on showed nothing, since the restored cluster's own suggestions had replaced the old ones by then. The worker was not affected, since it compares eras and keeps its cursor.

The node could have answered such a span up to the restore's cut. But it cannot tell whether the reader's `at` was its own choice, and a reader that chose one must learn that it is gone. So the clients ask again, without the suggestion.

## Text at a terminal

`send` and `query` printed a refusal's text as it was, with escapes and line breaks. That text can be another firm's, if the handler quotes a field. Every command that printed a value as JSON let through DEL, the C1 controls and the characters that reverse a line.
Statements and `show` already escaped some of their columns. Escaping in each command would miss the next one, so it is now done where lines are printed, in the form that JSON allows. No command writes CSV.

## A race in the test of the routes

`test_openapi.py` enrolled two machines with one key, and drained the first. If the cluster had retired that one by the time the second was replaced, the answer was 401. It failed once on a busy machine, and again when a pause of 4 s was put between the two.
Each machine now has its own key, and the test passes with the pause and without it. It demands the same answers as before.

In the same run, at the lowest priority under a load average of 230, `test_resends_to_an_overloaded_cluster_stop_when_the_budget_is_spent` had a send that did not end as `Aborted`.
It passed eight times on one core beside 10 or 40 busy loops, and the cause was not found. A stall beyond the request's timeout of 6 s would explain it.

## What held

| Tried on real processes | Result |
|---|---|
| Five nodes of `c4310433` with an archive that drops local copies, and a split. Then a rolling upgrade under load, three more splits with a killed node each, and a drain | A reader of single pages followed throughout. The command, the command with `--kinds`, Python and TypeScript followed from the finish. All had exactly their part of 32,809 transactions, in order |
| A following backup that `c4310433` began in a folder, and this build continued | It restored to the same feed and digest. So did the nodes' disks, a base that `c4310433` had prepared, and that base brought up to date |
| That release's export, digest file and audit's work folder | A day's export followed on the old export, and the audit went on in the old folder, both to the cluster's digest |
| Statements of twelve accounts, with ids of the greatest length, dated ids, empty and shared homes, and amounts above 2^53. Owners and readers changed, a home was split three times, and nodes were killed | Every line matched a model, in both orders and for three members, with and without `from` and `to`. So did they after a prepared restore |
| `show` and `replay` of twenty of those transactions | They agreed with the feed and the record. A member got 403 from the routes behind them |
| On every node at once, a file under `programs` that was missing, empty, flipped or another program's, and no such folder | A restore from those disks worked, and the nodes started and wrote the files again |
| A missing, empty or flipped module in an export or a backup | The audit, the digest and the restore refused it, and the next backup mended it |
| An audit of 1.9 million transactions with a cache of 64 MiB, stopped five times by SIGINT, SIGTERM and SIGKILL | It ended with the cluster's digest |
| The tests of feeds, statements, `show` and `replay` three times, and those of backups, exports, prepared restores and frozen folders once, beside busy loops on two to four cores | All passed |

## What is left

- A backup to S3 was not taken across the upgrade, or measured under load. Nor was any backup followed beyond 30,000 a second.
- A follower still reads each range one page after another. One controller that writes over about 30 MB a second would outrun it, by reckoning.
- A node checks that a program's file bears the right hash, but does not hash the module again. So the file's checksum finds damage, and not a forgery by someone who can write to that disk, which is outside the threat model.
- The manual said that an audit's work folder takes 60% of one replica of each controller. Two audits of one record left 1,835 and 1,116 MiB, with caches of 1 GiB and 64 MiB, beside replicas of 1,160 MiB. The manual now gives those sizes.
