//! What Hopwire says of a store's error, and whether trying again can help.

use std::error::Error;
use std::io::{self, ErrorKind};
use std::iter::successors;

use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};

use super::answers::{Refusal, Unanswered};

/// It has no source, so nothing that prints a chain of causes can show more than this text.
#[derive(Debug, thiserror::Error)]
#[error("{text}")]
pub(crate) struct Failure {
    text: String,
    /// A broken connection, throttling or a fault of the server's.
    pub may_pass: bool,
    /// The store is there, though it refused.
    pub is_answer: bool,
    needs_new_credentials: bool,
}

impl Failure {
    pub fn of(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

/// Whether credentials that were fixed at the start have expired. Only a new process can have others.
pub fn needs_new_credentials(error: &io::Error) -> bool {
    Failure::of(error).is_some_and(|it| it.needs_new_credentials)
}

/// Keeps the status, code and message of a refusal, and the causes of any other error. A missing object
/// is `NotFound`, and a condition that fails is `AlreadyExists`.
pub fn explain(error: object_store::Error) -> io::Error {
    use object_store::Error::{AlreadyExists, NotFound, PermissionDenied, Precondition};
    let causes = || successors(Some(&error as &(dyn Error + 'static)), |&it| it.source());
    let request = causes().find_map(|it| it.downcast_ref::<RetryError>());
    let failure = match request.and_then(|it| Some((it.status()?, it.body()))) {
        Some((status, body)) => refused(status, Refusal::parse(body.unwrap_or_default())),
        None => {
            let kind = causes().find_map(|it| it.downcast_ref()).map(HttpError::kind);
            // The outer errors repeat the inner ones, and give a URL that may hold a password.
            let below_url = causes().position(|it| it.is::<RetryError>()).map_or(0, |it| it + 1);
            let start = causes().position(|it| it.is::<Unanswered>()).unwrap_or(below_url);
            Failure {
                text: describe(causes().skip(start)),
                may_pass: kind.is_some_and(|it| it != HttpErrorKind::InvalidRequest),
                is_answer: false,
                needs_new_credentials: false,
            }
        }
    };
    let kind = match error {
        _ if failure.may_pass => ErrorKind::Other,
        NotFound { .. } => ErrorKind::NotFound,
        AlreadyExists { .. } | Precondition { .. } => ErrorKind::AlreadyExists,
        PermissionDenied { .. } => ErrorKind::PermissionDenied,
        _ => ErrorKind::Other,
    };
    io::Error::new(kind, failure)
}

fn refused(status: http::StatusCode, refusal: Refusal) -> Failure {
    let Refusal { code, message, host, has_fixed_credentials, .. } = refusal;
    let has_expired = matches!(&*code, "ExpiredToken" | "TokenRefreshRequired");
    let needs_new_credentials = has_expired && has_fixed_credentials;
    let may_pass = matches!(status.as_u16(), 408 | 429 | 500 | 502..)
        || has_expired && !has_fixed_credentials
        || matches!(
            &*code,
            "RequestTimeout"
                | "SlowDown"
                | "InternalError"
                | "ServiceUnavailable"
                | "OperationAborted"
                | "ConditionalRequestConflict"
        );
    let who = if host.is_empty() { "S3" } else { &host };
    let parts = [format!("{who} answered {status}"), code, message];
    let text = Vec::from_iter(parts.into_iter().filter(|it| !it.is_empty())).join(": ");
    Failure { text, may_pass, is_answer: true, needs_new_credentials }
}

fn describe<'a>(causes: impl Iterator<Item = &'a (dyn Error + 'static)>) -> String {
    let mut text = String::new();
    for cause in causes.map(ToString::to_string) {
        // Many errors repeat their cause.
        if !text.contains(&cause) {
            text = if text.is_empty() { cause } else { format!("{text}: {cause}") };
        }
    }
    if text.contains("UnknownIssuer") {
        text.push_str(
            "; if its authority is private, name that certificate's file in SSL_CERT_FILE",
        );
    }
    text
}
