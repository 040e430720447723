# An owner is shown, and not heeded

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** A deployment added `@owner firm: string = "acme"`. Older objects then showed that owner, but acme could neither
read them nor send them its messages, until some other change rewrote them.

**Cause.** Ownership goes by the stored bytes, while reads and programs fill in a field's default.

**Fix.** Such a version is refused at deployment: an owner's field that an earlier version lacked may have no default but the
empty one. Heeding the default would have made old refusals replay as commits in an audit.

**Test.** `an_owner_that_stored_objects_lack_has_no_default`, in `crates/model`.

**Cost.** A program that wants to give old objects an owner must send each a message.
