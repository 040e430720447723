# One firm's full share of letters blocks another's

**Status.** Partly fixed. The letters in the way may go on until their poster has sixteen for each free place, which is 35,000 beyond
its share. If their handlers would add more than that, the line still waits.

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the code for time who had written none of it showed it on real processes.

**How it showed.** A firm that has its share of waiting letters stops ANOTHER firm's letter for as long as it likes.

**Cause.** crates/controller/src/owner/desk/room.rs voted No when the handler's letters exceeded the poster's share. Lines are
shared by all posters (crates/model/src/letter.rs), and only the first letter may go (crates/controller/src/owner/courier.rs).

**Fix.** The courier marks a delivery behind which another poster waits, and the desk gives that one four times the usual share.
Giving it the whole room would let one firm stop everybody's letters, once another had posted behind it. A line for each poster
would break their order. Once the room is used, order, delivery and bounded memory cannot all hold. Only a mailbag on disk lifts
that, and it has not been tried. Room cannot be reserved when a letter is sent, since nobody knows how many its handler will send.

**Test.** `a_firms_full_share_of_letters_does_not_block_anothers_on_its_line`, in crates/sim/tests/sim/shares.rs.
`nor_does_a_handler_that_would_take_all_the_room_that_is_left` is expected to fail.

**Cost.** `FORMAT` 10 and `PROTOCOL` 13. One firm can leave the others 14,700 places, where it left 50,000.
