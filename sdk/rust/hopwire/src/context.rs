//! What a transaction knows besides its arguments and its objects.

use crate::host;

const OPERATOR: u32 = 1;

/// Who sent the message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The name that the sender's token was issued for.
    pub name: String,
    pub is_operator: bool,
}

pub fn caller() -> Caller {
    Caller { name: host::caller_name(), is_operator: host::caller_role() == OPERATOR }
}

/// Milliseconds since 1970. It is the time of the transaction's history identifier.
pub fn now() -> i64 {
    host::now()
}
