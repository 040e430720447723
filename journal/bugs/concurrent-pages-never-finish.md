# Pages of history that were read at once never finished

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** Sixty members each asked for four pages of 1,000 old entries at once, on an idle cluster. About 20 of the 240 were served within 30 s. Twenty at a time took 2.1 s in all.

**Cause.** A page takes many cold reads. When one was pending, the replica dropped what it had and later began again at the first entry. So it needed all of the page's answers
in the store at once, and a store keeps 32 MiB of them. Beyond that, readers pushed out each other's first answers for ever. A page of a list did the same.

**Fix.** The replica keeps what it has read of a page, and goes on from there (`controller/src/read/unfinished.rs`). That is kept under the read's serial, so it outlasts the second that a read may wait,
and serves when the gateway asks this replica again. All 240 pages were served in 6.4 s, on a busy machine.

**What else was considered.** Answering with the entries that are ready would make every cold page four entries long. Doing so only after a wait
would still end a page for a reason other than its size, which the checker forbids and a caller may take for the end. More room for answers only moves the limit.

**Test.** `many_pages_of_history_at_once_all_come_whole` and `so_does_a_page_of_a_list_at_an_older_cut_from_slow_disks`, in `lab/sim/tests/sim/cold_reads.rs`.
A first test of lists, with 200 readers at once, passed without the fix. A list does begin again for ever if it takes longer than the five seconds for which an answer is kept.

**Cost.** An unfinished page counts against its reader's share of the memory for waiting work, until 1.6 s after it was last tried. One that finds no room begins again, as before.
A gateway still gives a slow read to all three replicas, so each may do the work.
