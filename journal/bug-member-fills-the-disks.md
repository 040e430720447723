# One member can fill the disks

**Status.** Open.

**How it showed.** One member, within the built-in quotas, fills its controller's disks with refused requests, and so stops every
other firm there. It does not mend when the member is revoked, since nothing is ever pruned.

**Cause.** Stored bytes cost only fuel (`crates/controller/src/owner/fuel.rs`), and the built-in quota
(`crates/directory/src/quotas.rs`) buys 31 MB a second on each node, for ever. A full disk then stops everybody (`owner/hop.rs`).

**Fix.** Not tried yet. This is the plan. The bytes cannot be taken back. Histories are never pruned, and the audit needs a
refusal's arguments to replay it, so do not abridge those. Bound them as memory and letters are bounded: the ledger counts the
bytes stored for each payer, and a member that has stored more than is still free above the reserve alone gets `disk_space`. One
firm then takes half at most. A prepare must name its payer, so that entries on other controllers and letters count.

**Test.** [`security/member_fills_the_disks`](../cases/security/member_fills_the_disks.py), expected to fail.

**Cost.** Not known yet.
