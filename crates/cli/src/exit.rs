//! Exit codes, so that a script can tell "no" from "try again".

use std::fmt;
use std::process::ExitCode;

use hopwire_client::{Error, Outcome};

pub const HELP: &str = "\
Exit codes:
  0  done
  1  failed, for the reason printed
  2  bad input: nothing was applied
  3  the program refused, or there is no such object
  4  aborted or unreachable: nothing was applied, and trying again may work
  5  unknown: it may have been applied; send again, with the same key
  6  the audit found the record unsound";

pub const REJECTED: u8 = 2;
pub const NO: u8 = 3;
pub const ABORTED: u8 = 4;
pub const UNKNOWN: u8 = 5;
pub const UNSOUND: u8 = 6;

/// The context of an error that came after the cluster had accepted an order. Whatever the error
/// says of its own request, the command must not say that nothing was applied.
#[derive(Debug)]
pub struct Begun;

impl fmt::Display for Begun {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("what the cluster has accepted goes on, and `hopwire status` shows how far")
    }
}

pub fn for_outcome(outcome: &Outcome) -> ExitCode {
    match outcome {
        Outcome::Committed(_) => ExitCode::SUCCESS,
        Outcome::Rejected(_) => REJECTED.into(),
        Outcome::Refused(_) => NO.into(),
        Outcome::Aborted(_) => ABORTED.into(),
        Outcome::Unknown(_) => UNKNOWN.into(),
    }
}

/// For a command that only reads, and so leaves nothing in doubt.
pub fn for_failed_read(error: &anyhow::Error) -> ExitCode {
    match of_client(error) {
        Some(Error::NoAnswer { .. }) => ABORTED.into(),
        // A stream's own error has no status. One that lasts is said again with one, by the next node.
        Some(Error::Answered(problem)) if matches!(problem.status, None | Some(502 | 504)) => {
            ABORTED.into()
        }
        _ if for_error(error) == UNKNOWN.into() => ExitCode::FAILURE,
        _ => for_error(error),
    }
}

pub fn for_error(error: &anyhow::Error) -> ExitCode {
    match of_client(error) {
        Some(_) if error.is::<Begun>() => UNKNOWN.into(),
        Some(Error::NoUrls | Error::InvalidUrl(_) | Error::InvalidText(_)) => REJECTED.into(),
        Some(Error::InvalidAuthority { .. }) => REJECTED.into(),
        Some(Error::Unreachable { .. }) => ABORTED.into(),
        Some(Error::NoAnswer { .. }) => UNKNOWN.into(),
        Some(Error::Answered(problem)) => match problem.status {
            Some(429 | 503) => ABORTED.into(),
            Some(400..=499) => REJECTED.into(),
            _ => UNKNOWN.into(),
        },
        Some(Error::Malformed(_)) | None => ExitCode::FAILURE,
    }
}

fn of_client(error: &anyhow::Error) -> Option<&Error> {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(hopwire_audit::Error::Cluster(error)), _)
        | (_, Some(hopwire_local::LocalError::Client(error))) => Some(error),
        _ => error.downcast_ref(),
    }
}

#[cfg(test)]
mod tests {
    use hopwire_client::Problem;

    use super::*;

    #[test]
    fn a_stream_that_ends_for_an_unreachable_controller_may_be_tried_again() {
        let problem = Problem { code: "unreachable".into(), ..Problem::default() };
        assert_eq!(for_failed_read(&Error::Answered(problem.into()).into()), ABORTED.into());
    }
}
