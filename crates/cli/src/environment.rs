//! The `HOPWIRE_` variables.

use std::env;

use hopwire_model::text::trimmed;

/// A file of variables that was saved on Windows leaves a CR at the end of each. Call this first in
/// `main`, before there is a second thread.
pub fn trim_variables() {
    for (name, value) in env::vars_os() {
        if let Some((name, value)) = name.to_str().zip(value.to_str())
            && name.starts_with("HOPWIRE_")
        {
            // SAFETY: no other thread exists, so none reads the environment.
            #[expect(unsafe_code)]
            unsafe {
                env::set_var(name, trimmed(value));
            }
        }
    }
}
