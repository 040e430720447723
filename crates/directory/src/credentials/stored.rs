//! How a credential is encoded.
//!
//! One without attributes has the bytes that it has always had: after its hash come a role, which is
//! the number of a variant, and a name. One with attributes has a number there that is no role's. So
//! a build from before scopes fails to read it, and cannot take it for a token with all of its role's power.

use std::sync::Arc;

use compact_str::CompactString;
use hopwire_model::{Caller, Digest, Role, Time, TokenAttributes};
use serde::{Deserialize, Serialize};

use super::Credential;

#[derive(Serialize, Deserialize)]
pub(super) struct Stored {
    hash: Digest,
    holder: Holder,
    issued: Time,
    expires: Time,
    revoked: bool,
}

/// The first four are in the order of [`Role`].
#[derive(Serialize, Deserialize)]
enum Holder {
    Operator(CompactString),
    Auditor(CompactString),
    Member(CompactString),
    Monitor(CompactString),
    WithAttributes(Caller, Arc<TokenAttributes>),
}

impl From<Credential> for Stored {
    fn from(Credential { hash, caller, issued, expires, revoked, attributes }: Credential) -> Self {
        let holder = match (attributes, caller.role) {
            (Some(attributes), _) => Holder::WithAttributes(caller, attributes),
            (None, Role::Operator) => Holder::Operator(caller.name),
            (None, Role::Auditor) => Holder::Auditor(caller.name),
            (None, Role::Member) => Holder::Member(caller.name),
            (None, Role::Monitor) => Holder::Monitor(caller.name),
        };
        Self { hash, holder, issued, expires, revoked }
    }
}

impl From<Stored> for Credential {
    fn from(Stored { hash, holder, issued, expires, revoked }: Stored) -> Self {
        let plain = |role, name| (Caller { role, name }, None);
        let (caller, attributes) = match holder {
            Holder::Operator(name) => plain(Role::Operator, name),
            Holder::Auditor(name) => plain(Role::Auditor, name),
            Holder::Member(name) => plain(Role::Member, name),
            Holder::Monitor(name) => plain(Role::Monitor, name),
            Holder::WithAttributes(caller, attributes) => (caller, Some(attributes)),
        };
        Self { hash, caller, issued, expires, revoked, attributes }
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::encoding::{decode, encode};

    use super::*;
    use crate::credentials::tests::{credential, scoped};

    /// A credential as protocol 26 has it.
    type Released = (Digest, Caller, Time, Time, bool);

    #[test]
    fn a_credential_without_attributes_has_the_bytes_of_protocol_26() {
        for role in [Role::Operator, Role::Auditor, Role::Member, Role::Monitor] {
            let caller = Caller { role, name: "acme".into() };
            let plain = Credential { caller: caller.clone(), ..credential("acme") };
            let released: Released = (plain.hash, caller, plain.issued, plain.expires, false);
            assert_eq!(encode(&plain), encode(&released));
            assert_eq!(decode::<Credential>(&encode(&released)).unwrap(), plain);
        }
    }

    #[test]
    fn protocol_26_cannot_read_a_scoped_credential() {
        let scoped = scoped("acme", "read,tokens");
        assert!(decode::<Released>(&encode(&scoped)).is_err());
        assert_eq!(decode::<Credential>(&encode(&scoped)).unwrap(), scoped);
    }
}
