# An export that omits the latest transactions passes the audit

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** A forger took the export at a kept digest's cut, and wrote a later cut in its manifest. The audit called it
sound up to the later cut, and accepted a sum that was false there.

**Cause.** The audit refused a transaction after the digest's cut, but believed the manifest's own cut.

**Fix.** Without `--allow-later`, the export's cut must be the digest's. With it, the audit says that the digest does not vouch
for the rest, even if that is empty.

**Test.** `an_export_with_transactions_after_a_kept_digest_is_refused`, on processes. It used to demand that such an export
passes. The scene of `forgeries.rs` relied on that too, and now takes its digest at its export's cut.

**Cost.** An honest export of a quiet cluster at a later cut is refused too, since it has the same bytes as the forgery.
