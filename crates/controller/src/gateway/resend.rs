//! Telling a resend from another request under the same key.

use hopwire_directory::{Catalog, Program};
use hopwire_model::{Call, Record};

use crate::api::Failure;

/// A version deployed between two sends may have added a parameter. One of the two then carries
/// its default and the other does not, though the client said the same both times.
pub fn check(call: &Call, settled: &Record, catalog: &Catalog) -> Result<(), Failure> {
    let first = &settled.call;
    if call == first {
        return Ok(());
    }
    // The catalog is behind, so this node cannot tell yet.
    let ran = catalog.program(settled.program).ok_or(Failure::Unknown)?;
    let agrees = |program: &Program| {
        let message = program.schema.kind(call.object.kind())?.message(&call.message)?;
        let complete = |call: &Call| message.complete_arguments(&call.arguments);
        Some(complete(call)? == complete(first)?)
    };
    let mut versions = catalog.program_for(call.object.kind()).into_iter().chain([ran]);
    let is_resend = call.message == first.message && versions.any(|p| agrees(p) == Some(true));
    is_resend.then_some(()).ok_or(Failure::KeyReused)
}
