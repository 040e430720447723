# A second hostile review

**Decision.** People who had written none of the fixes read them as adversaries, and proved each finding by a
reproduction before mending it. Each section says what was found, what held, and what is left.

## Members, exports and programs

This part attacked the fixes for [crowding](quotas.md), [forged exports](forged-exports.md),
[the SDK's traps](traps-in-the-sdk.md) and [free questions](free-questions.md). Each finding was reproduced first,
and is kept as a test. The times are single runs of release builds on a busy machine.

| Finding | Seen | Fix | Not chosen |
|---|---|---|---|
| `attempts` gave away the exact room in a rival's escrow, for nothing | 65 of 200 offers ran twice if the levy fitted, and none of 200 if it was one more | Ask every guarantor before refusing. Then 225 of 1,964, and 209 of 2,036 | Hide `attempts` from members: the time would tell the same |
| An export with transactions after a kept digest's cut passed | A forged account showed in SQL, `--sum` said 200 for 100, and the audit exited with 0 | It is a finding, unless `--allow-later` is given | A warning, as before. Scripts do not read it |
| Malformed Parquet aborted the auditor, and a small file could unpack without bound | A panic from one changed byte. 5 million rows from a file of nulls | A panic hook names the file. Rows and bytes are bounded | Catching the panic, which a release build cannot |
| Many connections took the thread that serves clients | Another firm waited 0.8 s behind a member's 4,000, and 0.4 s behind 2,000 with no token | Ration reading by party. Then 10 ms, but see below | A lower quota of connections, which strangers do not have |
| Long resends under an older version were parsed by the replica | Its thread was 87% busy, and 4% before the deployment | Encode a long request ahead for each list of parameters that its message has had. Then 5% | Charge fuel for it: a resend must not be refused |
| `queue.pop().get().paid += 1` popped twice | It read one object and wrote another. `a[i++] += 5` likewise | The target is worked out once | Refuse to build: `to.get().count += 1` is everywhere |
| `if (account.balance)` and `if (ref.exists)` always held | | Neither builds | Read the tally: it would conflict with every add, unseen |
| `const MONTH = 30 * 86_400_000` was negative | | Arithmetic on constants that would wrap does not build | Widen it: the constant's type would depend on its value |
| `@onwer`, and a second `@message`, were ignored | | Neither builds | |

**The escrow.** The member names three guarantors: the rival's, one of its own that it keeps filling and emptying,
and one of its own that is always too small. So every offer is refused, with the same words. But a refusal is run
again if an answer that it was given has changed, and the second escrow was asked only if the rival's had room.
The loop dates from `749ab79`. It got past the last fix because that test compared code, message and hops with
nothing else going on, and the threat model had put `attempts` down as noise.

**The SDK.** We built 72 small programs and compared each with what its text seems to say. The double evaluation is
the compiler's own. No committed module changed when it was corrected, so no program of ours would have shown it.

**What held.**
- The reproductions of the first review: nested JSON (30 to 94 MB), idle connections (all nodes up under 12,600), heavy sweeps
  (321 commits against 333 alone, and no election), the three forged exports, the SDK's defaults and timers, and the padded offer.
- Floods of reads on 500 connections: history pages, objects, the time and the schemas. Another firm's median wait stayed
  at 70 ms or less, and none of its sends failed.
- `switch` and `===` on references and strings, sorting strings, and `i64` in conditions, `min` and `?:`.
- By reading only: a digest covers every byte of the rows, and a resumed audit reads an export again.

**What is left.**
- **Letters are not refused for a quota.** We decided against it. A firm could go over its quota on purpose, and so put
  off a timer that works against it, or hold up other firms' letters behind its own on one line. They take fair turns.
- **One nearly full disk stops its group's new work, and a quite full one stops its node.** To go on without that replica,
  it must stop appending and yet stay up, which the store cannot do. Stopping the node by hand lets the other two go on.
- Strangers who open 2,000 connections and then write on all at once still cost one wait of 0.4 s, since each one's first
  kilobyte is unrationed. The ration counts what is read, so a short request with a long answer is underpriced.
- Arithmetic on `i32` variables wraps even if the result goes into an `i64`, as in `now() + this.days * DAY`.
- A Parquet header that claims a huge page may still make the library ask for too much memory. We did not try it.
