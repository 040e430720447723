# Statements

An amount is the difference between two entries. A counterparty and a reference are kept in a memo, an ordinary object that the same transaction creates, and a node finds it by scanning that one identifier.
[The manual](../docs/statements.md) describes them.

| Where a line's counterparty could come from | Verdict |
|---|---|
| The transaction's record | An entry does not say which controller has the record, its arguments are the payer's secret, and a netting has no single counterparty |
| A new part of the entry | It changes the stored format, the hashes, backups and exports, and old history would still lack it |
| A field of the account | Every payment would rewrite the account, so adds would conflict |
| An object for each leg, with an index | The index lives in memory, and grows for ever |
| **A memo, found by its identifier** | Chosen. No replica, backup, restore or audit needed a change |

Only the last was built.

## The problem

In a trial as a new user, a top-up released 100 payments, and the payee's history had two entries, each with a new balance and a letter's id. It showed no amount, payer or reference, and could not be read newest first.

## Decisions

- **Memos only divide an amount up.** Whatever they do not explain is one more line. So the lines add up to the balance whatever a program posts, also across a rollback to a version that posts nothing.
- **A kind asks for statements.** The first design had only `post`. But the kind of the memos must be in the schema before any handler runs. Declaring one for every kind with a tally would have changed every program's kinds,
  and a version in another language could then no longer follow it. Declaring it when `post` is imported would have removed a kind when the last call went.
- **The schema names the memos' kind.** Going by a name such as `account_memo` could have shown members an older program's private objects.
- **One memo holds all of a transaction's lines for one object,** and names a tally by its place, which a renaming keeps.
- **An entry whose predecessor a member may not read has no lines at all.** Its posted amounts and its balance would together give the earlier owner's balance.
- **Newest first has no cursor of its own.** A `next` that pointed into another owner's entries would tell a member how many that owner had made by any time.
  So the node finds the member's first entry as a history does, and searches down to that.

## What it takes

Three nodes and the client shared four cores of a very busy machine, with a debug build, two controllers and their data in memory. The program was [the recipe for a statement](../docs/recipes.md#a-statement). A command's time includes its start, and each range is two or three runs.

| `hopwire history` | No delay | 30 ms links |
|---|---|---|
| The newest 3 lines of 10,000 | 21 to 26 ms | 302 to 307 ms |
| 10,000 lines, made within 4 s | 409 to 426 ms | 3.2 to 3.3 s |
| The same without `--changes` | 113 to 133 ms | 1.0 s |
| 60 lines, each over 50 ms from the next | 180 to 189 ms | 469 to 482 ms |
| The same without `--changes` | 17 to 23 ms | 295 to 305 ms |

Python read the 10,000 lines in 0.53 s, and in 3.5 s with 30 ms links.

These runs gave a scan to each group of entries. A page now first tries one short scan for all its entries, which is enough where the controller has done little else meanwhile.

**The miss is a sparse history on a busy controller,** at about 360 lines a second. Entries within 50 ms share a scan, and any other has its own. Four scans run at once, and each took about 11 ms, where the design had expected 1.3.

`post` is dear in fuel. The recipe's payment, which posts twice, takes 218,000 fuel and stores 554 bytes. One transaction of 1,000 such payments took 35% of the limit.
