# Seeing a program

`hopwire replay` runs a transaction on the author's machine, against reads just below its identifier. Nodes count verdicts where they answer, and log a crash's place but not its text.
[The manual](../docs/debugging.md) describes the commands.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where does a replay run? | In the command, with the audit's own invocation | On a node: `--with` would upload code that nobody deployed, and logs would pass through the cluster |
| Where do its objects come from? | One encoded read for each, 64 at a time | The audit's copy of the past: it must first read the whole record. JSON reads: they cannot tell a destroyed object from an unused id |
| Where are verdicts counted? | Where the node hands over an answer | In the HTTP handler: a client that hangs up drops the handler. Where a record is applied: three replicas would count it, and again after each restart |
| What does the alert watch? | `hopwire_traps_total`, which is there from the start | `hopwire_messages_total`: Prometheus sees no increase in a series that first appears at 1, so a lone trap would be missed. Past 1,000 series it would be missed too |
| How is a field retired? | The SDK gives the engine a symbol for its name | A flag in the schema and the engine: an engine can never change once released. Types alone: `JSON.stringify(self)` would still show it |

Only the chosen designs were built.

## The problem

A trial as a new user found that a trap counted as `refused`, exactly as a lack of funds does, and left nothing in a log. No command showed one transaction, and the only way to learn how much work fits was to try.

## What was not obvious

- **A machine's count of fuel is not the program's.** It includes unwinding at each hop and 4,000 for each turn, and `hopwire test` hops at every read. So `--cost` and `replay` run the program a second time with all its reads in hand.
- **A replay cannot know its reads ahead.** The record lists only what was appended. So a first run suspends at each missing object, and fetches it with whatever the program has prefetched.
- **A refused letter's record does not say that it was refused.** The delivery commits, and returns the code as a string, just as a handler does that changes nothing and returns a string. Nor does it name the target's message.
  The node therefore reads the letter at that identifier, off the path of commits. Letters that succeed are not counted, since that would take a read for each.
- **A letter names the version that sent it,** so with `--with` every letter would differ. That one field is left out of the comparison.
- A retired field without a default needs some value in a new object, or a version that is rolled back to would trap. The SDK stores a blank of its type.

## What it takes

Three nodes and the client shared four cores of a very busy machine, with a debug build, two controllers and their data in memory. The program was [the recipe for a statement](../docs/recipes.md#a-statement). A command's time includes its start, and each range is two or three runs.

| Command | No delay | 30 ms links |
|---|---|---|
| `show`, of 4 entries | 13 to 25 ms | 141 to 146 ms |
| `show`, of 2,009 entries | 117 to 123 ms | 258 to 276 ms |
| `replay`, of 4 objects | 214 to 231 ms | 672 to 688 ms |
| `replay`, of 2,009 objects | 497 to 606 ms | 3.1 s |
| `deploy --check` | 23 to 24 ms | 140 to 157 ms |

Counting a verdict takes a hash of three short strings and a read lock. Its cost to the rate of trades was not measured by itself.
