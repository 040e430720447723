//! Copies a running cluster into a backup, once or for as long as it runs. This is the service
//! behind `hopwire backup`. The backup's own files are the business of `hopwire-backup`.

mod beat;
mod copier;
mod fetch;
mod inspector;
mod location;
mod progress;
mod reporter;
mod source;
mod watchdog;

pub use copier::Copier;
pub use location::Location;
pub use progress::Progress;
