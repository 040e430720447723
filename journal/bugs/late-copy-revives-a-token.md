# A copy of the catalog that came late revived a revoked token

**Status.** Fixed.

**Found by.** A tester of the fix for [an accepted loss in the directory](accepted-loss-of-a-deployment.md) suspected it, and the simulator showed it.

**How it showed.** A token was issued, a node went down, and the token was revoked. The directory and the other copies then lost both changes. The operator could not repeat the revocation, since no such token
was listed. When the node came back, the directory took the token from its copy, and it worked again.

**Cause.** A token was taken back as the copy had it, however late that came.

**Fix.** Once the directory tells the time again, a token that it does not know is taken back as revoked. One that comes before is listed by the time the operator repeats the latest revocations.
A founding token is left as it is, for it has its power from the configuration, and can be revoked while it is not listed.

**Test.** `sim/lost_deployments.rs`: `a_copy_that_comes_late_does_not_revive_a_token…`.

**Cost.** A good token that only such a late copy has must be issued anew. It had been refused since the loss.
