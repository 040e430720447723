# A member's probe was blind during a halt

**Status.** Fixed.

**Found by.** A tester, which was a language model, in the case `probe_is_blind_during_a_halt`.

**How it showed.** A halted cluster was snapshotted, a token was revoked, and the machines went back. The manual's probe had a member's token, and had got 503 since the halt. So its last line confirmed the snapshots, and the token worked again.

**Cause.** A halt shut members out of every route, while operators could still change the catalog.

**Fix.** `/v1/now` answers members during a halt. It tells them only the time, which every answer already had in a header. Demanding an auditor's token in the manual would have left every probe that is already running blind.

A probe is still refused while a restored cluster has its old token suspended. Its last line is then from the old cluster, and [such an identifier confirms nothing](../what-disks-are-evidence-of.md) if it is above the cut.

**Cost.** A member can no longer take a 503 from that route as the sign of a halt.

**Test.** `closing::every_node_shuts_members_out_once_halt_returns_and_lets_them_in_once_open_does`, which used to demand the 503, and now demands the answer. The drills of `ways_out` asked that route whether a member is shut out, and now ask `/v1/programs`.
