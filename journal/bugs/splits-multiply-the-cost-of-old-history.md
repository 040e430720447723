# Splits multiply the cost of old history

**Open.** Each part of a split keeps all of its parent's segments. A read of history decodes every row in them before it asks whether the row's key is the part's own (`offer` in `storage/src/store/past.rs`).
The answers are right, but splits are never undone, so the cost stays.

A first backup of 3,000 transactions that had made 500 objects each cost the nodes 1.7 to 2.8 s of processor time, in three runs. After a split into 16 parts it cost 20.5 to 22.2 s. No fix has been tried.

[`copies/splits_multiply_the_cost_of_old_history`](../../lab/cases/copies/splits_multiply_the_cost_of_old_history.py) is expected to fail.
