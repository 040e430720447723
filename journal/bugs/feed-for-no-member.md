# A feed for a name that no member can have was called running

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** With `member = "acme "` the cursor moved on, and the member's trades never came.

**Cause.** The worker's file did not hold `member` to the rule for names.

**Fix.** That rule is now `Caller::is_name`, which both the nodes and the worker use. A name that is possible but mistaken, such as `Acme`, is still taken: a member may own objects before it has a token, and a worker's token cannot list tokens.

**Test.** `a_mistake_is_named_and_no_secret_is_quoted`.

**Cost.** None.
