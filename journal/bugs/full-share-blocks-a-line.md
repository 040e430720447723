# One firm's full share of letters blocks another's

**Status.** Partly fixed. The letters in the way may go on until their poster has sixteen for each free place, which is 35,000 beyond
its share. If their handlers would add more than that, the line still waits. No rule can end that and keep the promises about letters.

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the code for time who had written none of it showed it on real processes.

**How it showed.** A firm that has its share of waiting letters stops ANOTHER firm's letter for as long as it likes.

**Cause.** crates/controller/src/owner/desk/room.rs voted No when the handler's letters exceeded the poster's share. Lines are
shared by all posters (crates/model/src/letter.rs), and only the first letter may go (crates/controller/src/owner/courier.rs).

**Fix.** The courier marks a delivery behind which another poster waits, and the desk gives that one four times the usual share.

**What else was tried.** In the simulator, with room for 100 letters: one firm posts 50 whose handlers each set 200 timers, and another posts one behind them.

| Rule | The other's letter | What gave way |
|---|---|---|
| **Four times the share** | Waits, and `hopwire status` lists the first | Nothing else |
| No limit for a delivery that holds up others | Arrives | 10,000 letters waited at the target, and the other firm could post none there |
| A line for each poster | Arrives | It came before all 50 that its object had sent earlier, against promise 8 |
| Reserve the handler's room when a letter is sent | Not built | A handler may send thousands of letters, each of which would need the same reserve |
| Refuse the letter in the way, or make it a timer | Not built | A firm with an accomplice could have any letter of its own dropped or overtaken, such as one that charges it |
| Keep the outbox on disk | Not built | The same happens at the firm's share of the disk |

**Why no rule can mend it.** Order and delivery mean that the second firm's letter commits only after every handler before it. The first firm chooses what those store, and no
finite room is enough for all its choices. So the letter waits, or goes out of order, or an earlier one is not delivered, or the room has no bound. Only waiting gives no wrong answer and spares other lines.
A second reader checked this argument.
A program avoids the wait by sending each firm's letters from that firm's own object, or by handlers that send at most one.

**Test.** `a_firms_full_share_of_letters_does_not_block_anothers_on_its_line`, in lab/sim/tests/sim/shares.rs.
`nor_does_a_handler_that_would_take_all_the_room_that_is_left` is expected to fail.

**Cost.** `FORMAT` 10 and `PROTOCOL` 13. One firm can leave the others 14,700 places, where it left 50,000.
