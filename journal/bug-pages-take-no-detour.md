# Pages and streams take no detour

**Open.** Found by a tester of the clients. No fix has been tried.

**How it shows.** With homed placement and two regions cut apart, sends and reads go round, but pages get `unreachable` and streams give nothing.

**Cause,** from the code. `send`, in `crates/server/src/indexing.rs`, uses only the direct link. A question turns to another replica, but all three lie behind that link.

**Left to try.** Relay questions and replies by the node that `Peers::reach` names.

**Test.** Expected to fail, in `lab/cases`: `indexes/pages_and_streams_take_no_detour`.
