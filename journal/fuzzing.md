# Fuzzing

## The problem

A released node aborts on a panic, so any input that reaches one takes a replica down, and a
replicated input takes down all three. Several crates already damaged their own inputs blindly. None
had coverage guidance, and none followed an input past its decoder into the code that trusts it.

## What was built

There are targets in `lab/fuzz`. `cargo test` gives each a fixed run of mutations, and
`scripts/fuzz SECONDS` gives the same functions to libFuzzer, on a stable toolchain and with no
sanitizer. Seeds are made afresh from what the real code writes, since saved ones would rot.
Those for the two ports are written by hand.

- **HTTP and the handshake** are raw bytes on a socket, to three real nodes on threads of the fuzzer's
  own process. Calling the router would be faster, but would skip hyper before it and the replica,
  the VM and the disk behind it. The price is noisy coverage and about 500 inputs a second.
- **Messages** go to real replicas in the simulator, in the middle of their transactions. One world
  takes 300 inputs, so a crash may need more than the last input to repeat.
- **Files, chunks and the log** are edited inside their frames, and the checksum is then put right.
  Otherwise the fuzzer would test nothing but CRC-32.

**Out of scope: a peer that lies.** Peers prove that they have the cluster's secret. One that sends
a well-formed falsehood, such as a commit below an object's last identifier, can trip an assertion,
and that is meant. So the message target cuts every link and stalls every disk. What is forged is
decoded and judged, but never committed.

Two targets came later:

- **Commands** (`rulings` in the tables below) replaces one entry of a real log, and applies the whole to a state machine and a store. Here a
  falsehood does reach the assertions. So the target lists those that name a contradiction, and any
  other panic, such as an index or an overflow, is a finding. One finding was a missing assertion: the store
  refused a forged append to a destroyed object only if that object's head had left memory. Now it always does.
- **TLS** goes to both ports of a cluster that uses it. Raw bytes get no further than the first message,
  since the rest is encrypted. So the target also speaks TLS itself, with the input as its certificate,
  which must never be let in, or as what it says inside. What a node that *dials* is told is not fuzzed.

## Runs

One core each, on a machine with a load of 60 to 100 on 32 cores. Edges are libFuzzer's count, and
include libraries.

| Target | Seconds | Inputs | Edges |
|---|---|---|---|
| `http` | 75 + 90 | 84,105 | 23,171 |
| `handshake` | 75 | 15,733 | 6,957 |
| `message` | 75 + 90 | 490,118 | 20,367 |
| `continuation` | 90 | 160,394 | 3,577 |
| `arguments` | 75 | 1,348,171 | 1,205 |
| `catalog` | 75 | 895,928 | 1,263 |
| `config` | 75 | 796,773 | 2,830 |
| `module` | 75 + 70 + 75 | 275,227 | 12,237 |
| `files` | 75 + 11 + 75 | 60,623 | 2,783 |
| `chunks` | 75 + 75 | 68,275 | 2,290 |

These are short runs, made before TLS was built.
Both of libFuzzer's findings came only in a target's second run.

The script was later run whole, as `scripts/fuzz 60`, on the commit that added the last two targets.
It had the lowest priority on a busy machine, started from the seeds alone, and found nothing.

| Target | Inputs | Edges | Target | Inputs | Edges |
|---|---|---|---|---|---|
| `arguments` | 988,954 | 1,145 | `handshake` | 12,634 | 5,571 |
| `catalog` | 604,673 | 988 | `http` | 22,662 | 18,850 |
| `chunks` | 48,728 | 1,789 | `message` | 217,414 | 15,856 |
| `config` | 727,089 | 2,550 | `module` | 148,256 | 8,812 |
| `continuation` | 126,613 | 2,194 | `rulings` | 730,948 | 1,705 |
| `files` | 24,189 | 2,138 | `tls` | 7,902 | 7,660 |

## Findings

| What | Found by | Reach |
|---|---|---|
| A schema's type, nested a million deep, overflowed the stack of whoever decoded it | reading, while writing the target | a peer, or the catalog cache; released builds too |
| An instruction after the end of its function tripped an assertion in wasmi's translator | libFuzzer | a deployment; debug builds. Modules are now validated first |
| A manifest's count of blocks overflowed a multiplication | libFuzzer | needs a good checksum; a released build would have wrapped |
| A replica answered whatever seat a message named | the mutation test | harmless: the node dropped it, and only the simulator fell over |
| A run whose home was a node that does not exist indexed past the placement map | the mutation test | a peer; released builds too |
| A placement map could name nodes, regions and owners that it did not have | reading, while porting the target | a peer, or the catalog cache |

The first three have a test each. The mutation test keeps the rest.

**A false alarm that was worth following.** The continuation target died with no message. It was a
stack overflow, 46,000 frames deep in wasmi, which goes from one instruction to the next by a call
that it trusts the compiler to turn into a jump. The fuzzer's flags undid that. Programs are now
[compiled](metering-programs.md), and the test that came of this still loops over the heaviest
instructions until the fuel is gone.

**A module that unwinds, but does not rewind.** Rebuilding the committed modules moved the fixed
mutations, and one made such a module. It was taken for a damaged continuation and dropped, so its
gateway would have launched it until it gave up. It is now refused, like one that does not unwind.

## Can the targets fail?

Four bugs were planted together, and **the first mutation tests caught none**. The message seeds
came from the world's past, so they were answered from the ledger and never judged. They now come
from its future. The file seeds never touched a link, and 600 HTTP inputs were too few.

| Planted | Mutation test, afterwards | libFuzzer |
|---|---|---|
| An unchecked link in a history | caught | caught, by a seed |
| `unwrap` on the timeout header | caught | the run died of `SIGPIPE`, since fixed; not repeated |
| An assertion on a tally's range | the run failed first on a forged log entry; not repeated | caught in 1,328 inputs |
| A continuation's footprint not checked | **missed** | **missed** in 95,000 inputs, until the false alarm |

The last is not left to the fuzzer: with that check removed, two tests in `vm/tests/vm/hostile.rs`
fail every time ([the review](a-hostile-review.md)).

The two later targets' mutation tests each caught the bug planted for them: a tally's index that is not
checked as it is applied, and a peer port that asks for no certificate.
