//! Exit codes, so that a script can tell "no" from "try again".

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

const REJECTED: u8 = 2;
pub const NO: u8 = 3;
const ABORTED: u8 = 4;
pub const UNKNOWN: u8 = 5;
pub const UNSOUND: u8 = 6;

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
        Some(Error::Answered(problem)) if matches!(problem.status, Some(502 | 504)) => {
            ABORTED.into()
        }
        _ if for_error(error) == UNKNOWN.into() => ExitCode::FAILURE,
        _ => for_error(error),
    }
}

pub fn for_error(error: &anyhow::Error) -> ExitCode {
    match of_client(error) {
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
    match error.downcast_ref() {
        Some(hopwire_audit::Error::Cluster(error)) => Some(error),
        _ => error.downcast_ref(),
    }
}
