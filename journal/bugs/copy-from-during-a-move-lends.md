# A copy from during a move lent its catalog to an emptied node

**Fixed. A founder's new address no longer vouches for another machine's move. Only the borrower's own `cluster.toml` does** (`server/src/peer/admission.rs`). No message or file changed.

| Option | Verdict |
|---|---|
| Believe a machine that has moved with a founder | The bug. A copy that is made during the move has the founder's new address in its file too |
| Let no node lend while it is unproven or its cluster is unconfirmed | No. Machines that have really moved are unproven too, and may need a loan to reach the quorum that ends that. A copy that an operator has confirmed would still lend |
| Only hold the lender against the `[[joined]]` tables in the borrower's file | Not enough. A machine that has lost its disk and its notes may well be given a file without them |
| **Hold the lender against those tables, and count every move that is not a lone one as unvouched** | Built |

## How it showed

[The model of admission](../whom-a-node-hears.md#directed-callers-are-gone) found it in 11 steps. A machine joins, all machines move, and the machine that joined is copied to a third address meanwhile.
A founder later loses its disk and its notes, and so lists only the founders. The copy agrees on all of those, and its own move counted as vouched for.

## The fix

A move of all machines already puts every table into every file. So for each machine that the borrower does not list:

- If its file has a table, the lender must have the machine at that address, or have it come from there by itself.
- Otherwise the machine must have made only lone moves.

Nodes no longer log `Move::WithAFounder`. It stays for the logs of `c4310433`.

## What it costs

A node that has forgotten a machine which moved with others, and has no table for it, now refuses the loan. The operator gives it the table or a catalog. A table now also mends a refusal that used to need a catalog.

The catalog does not record the moves that `c4310433` logged as made with a founder. Against a copy that ran that release, only the table protects.

## The model

| Bounds: a move, a copy of any machines, and a lost disk | States |
|---|---|
| One machine joins | 15,291 |
| The same, and the emptied node's file lacks the tables | 15,391 |
| One joins, and one also moves by itself (run once) | 614,268 |
| Two join (run once, since it took 12 minutes on a busy machine) | 18,139,699 |

With the old rule the second row breaks, in the same 11 steps. Without the borrower's tables, a real move no longer heals.

We asked whether the check `EditsEndWithTheMove` should return. It has no counterexample in the first row, nor in a move followed by a lone move, because an edit now vouches for nothing.
`EditsLastUntilTheOwnAddressIsLogged` lost its counterexample for the same reason, and has left the list of needed rules. The code and the model keep both behaviours, since they decide whether a move is called a lone one.

That search also tried a move of all after a founder had moved alone and a founder had been retired. The model does not heal there. The product [did, in two trials](../closures-tried-from-outside.md), and the model's counterexample has not been traced. No copy is involved.

## Tests

`admission::nor_does_a_copy_from_during_a_move_but_the_machine_that_really_moved_does` runs on processes, with and without the tables.
