# The founding token cannot always be revoked

**Status.** Fixed. A cluster can still issue only 200,000 tokens in its life, as [the threat model](../../docs/threat-model.md) says.

**In the joined node.** Fixed again: see [the directory](../the-directory.md).

**Found by.** The developers, who admitted it in [Access](../access.md).

**How it showed.** Once a cluster had issued its 200,000 tokens, the founding operator's token could be neither revoked nor
expired.

**Cause.** The founding token is in no catalog until it is curtailed. Issuing and curtailing were one command, which counted every
unknown hash as a new token.

**Fix.** Curtailing is a command of its own, `Curtail`, which never asks for room. Old entries of the log replay as they did. An
issue that adds nothing, such as a late copy, is not refused either.

**Test.** `a_full_table_still_curtails_the_founding_token` in `directory`, and
`the_founding_token_is_curtailed_where_none_can_be_issued` in `node`.

**Cost.** The directory's log and the protocol have one more command. The table can exceed its limit by the founding tokens.
