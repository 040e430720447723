//! Every way in which a request can fail, and how each is told to the client.

use std::fmt::Display;

use axum::response::{IntoResponse, Response};
use hopwire_directory::{DirectoryError, Rejection};
use hopwire_model::schema::ArgumentError;
use hopwire_model::{ControllerId, PlacementError};
use hopwire_protocol::{Answer, Failure, Misfit};
use http::{HeaderValue, StatusCode, header};
use serde::Serialize;
use utoipa::{PartialSchema, ToSchema};

pub const RETRY_AFTER_SECONDS_MAX: u16 = 4;

/// Clients depend on these names: add to them, and never change one. `docs/errors.md` explains each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    InvalidId,
    InvalidHistoryId,
    FutureIdentifier,
    AbandonedHistory,
    InvalidKey,
    InvalidParameter,
    IncompleteBody,
    MalformedJson,
    InvalidArguments,
    InvalidModule,
    IncompatibleProgram,
    InvalidAddress,
    Unauthorized,
    Forbidden,
    OutOfScope,
    NotFound,
    UnknownRoute,
    UnknownKind,
    UnknownMessage,
    UnknownQuery,
    UnknownNode,
    UnknownIndex,
    NotWatched,
    CutExpired,
    Erased,
    NoPersonalStore,
    KeyReused,
    Overtaken,
    SeenRequired,
    Unsafe,
    TooLarge,
    Contended,
    Overloaded,
    TooOld,
    Unreachable,
    NotReady,
    Closed,
    ArchiveUnavailable,
    IndexBuilding,
    IndexTooLarge,
    Undecided,
    UnsoundRecord,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Outcome {
    /// Bad input. Sending it again will not help.
    Rejected,
    /// This request applied nothing. An earlier one that ended `unknown` still may.
    Aborted,
    /// It may or may not be applied. Send it again with the same key.
    Unknown,
}

/// What an `overloaded` request met, if it was not the cluster's load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    FuelQuota,
    MemoryQuota,
    ConnectionQuota,
    StorageQuota,
    PersonalQuota,
    DiskSpace,
    Split,
}

/// The body of every answer but a success or a program's refusal.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Problem {
    outcome: Outcome,
    code: Code,
    /// For people: what happened, and what to do next.
    message: String,
    /// The object at fault, where one is known.
    #[serde(skip_serializing_if = "Option::is_none")]
    object: Option<String>,
    /// The controller at fault, where one is known. Null stands for the directory.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u16>)]
    controller: Option<Option<u16>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    limit: Option<Limit>,
    /// The object that the request was about, if it was about one.
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<Box<str>>,
    /// The request's idempotency key, as it was spelled.
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<Box<str>>,
    #[serde(skip)]
    retry_after_seconds: u16,
}

/// Every code that the API itself can answer with.
pub fn error_codes() -> Vec<String> {
    let schema = serde_json::to_value(Code::schema()).expect("it is plain data");
    serde_json::from_value(schema["enum"].clone()).expect("the codes are names")
}

impl Code {
    pub fn because(self, message: impl Display) -> Problem {
        let outcome = match self.status() {
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => Outcome::Aborted,
            StatusCode::GATEWAY_TIMEOUT => Outcome::Unknown,
            _ => Outcome::Rejected,
        };
        Problem {
            outcome,
            code: self,
            message: message.to_string(),
            object: None,
            controller: None,
            limit: None,
            id: None,
            key: None,
            retry_after_seconds: 1,
        }
    }

    fn of_misfit(misfit: &Misfit) -> Self {
        match misfit {
            Misfit::UnknownKind(_) => Self::UnknownKind,
            Misfit::UnknownMessage { .. } => Self::UnknownMessage,
            Misfit::UnknownQuery { .. } => Self::UnknownQuery,
            Misfit::Forbidden | Misfit::ForbiddenQuery => Self::Forbidden,
            Misfit::Arguments(ArgumentError::TooLarge) => Self::TooLarge,
            Misfit::Arguments(_) => Self::InvalidArguments,
        }
    }

    fn status(self) -> StatusCode {
        use Code::*;
        match self {
            InvalidId | InvalidHistoryId | FutureIdentifier | InvalidKey | InvalidParameter
            | IncompleteBody | MalformedJson | InvalidArguments | InvalidModule
            | IncompatibleProgram | InvalidAddress | AbandonedHistory => StatusCode::BAD_REQUEST,
            Unauthorized => StatusCode::UNAUTHORIZED,
            Forbidden | OutOfScope => StatusCode::FORBIDDEN,
            NotFound | UnknownRoute | UnknownKind | UnknownMessage | UnknownQuery | UnknownNode => {
                StatusCode::NOT_FOUND
            }
            KeyReused | NoPersonalStore | Overtaken | Unsafe => StatusCode::CONFLICT,
            TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            SeenRequired => StatusCode::PRECONDITION_REQUIRED,
            Contended | Overloaded | TooOld => StatusCode::TOO_MANY_REQUESTS,
            Unreachable | NotReady | Closed | ArchiveUnavailable => StatusCode::SERVICE_UNAVAILABLE,
            UnknownIndex => StatusCode::NOT_FOUND,
            NotWatched => StatusCode::BAD_REQUEST,
            CutExpired | Erased => StatusCode::GONE,
            IndexBuilding | IndexTooLarge => StatusCode::SERVICE_UNAVAILABLE,
            UnsoundRecord => StatusCode::INTERNAL_SERVER_ERROR,
            Undecided => StatusCode::GATEWAY_TIMEOUT,
        }
    }
}

impl Limit {
    pub fn met(self, message: impl Display) -> Problem {
        Problem { limit: Some(self), ..Code::Overloaded.because(message) }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::FuelQuota => "fuel_quota",
            Self::MemoryQuota => "memory_quota",
            Self::ConnectionQuota => "connection_quota",
            Self::StorageQuota => "storage_quota",
            Self::PersonalQuota => "personal_quota",
            Self::DiskSpace => "disk_space",
            Self::Split => "split",
        }
    }
}

impl Problem {
    /// For an answer that is not the success which its request asked for.
    pub fn instead_of(answer: Answer) -> Self {
        match answer {
            Answer::Failed(failure) => failure.into(),
            Answer::Directory(Err(error)) => error.into(),
            other => unreachable!("the node answered another sort of request: {other:?}"),
        }
    }

    pub fn is_overloaded(&self) -> bool {
        self.code == Code::Overloaded
    }

    pub fn is_unauthorized(&self) -> bool {
        self.code == Code::Unauthorized
    }

    pub fn is_overtaken(&self) -> bool {
        self.code == Code::Overtaken
    }

    pub fn is_undecided(&self) -> bool {
        self.code == Code::Undecided
    }

    pub fn message(&self) -> &str {
        &self.message
    }

    pub fn status(&self) -> StatusCode {
        self.code.status()
    }

    pub fn limit(&self) -> Option<Limit> {
        self.limit
    }

    /// The seconds to wait before sending it again, if it was aborted.
    pub fn wait(&self) -> Option<u16> {
        (self.outcome == Outcome::Aborted).then_some(self.retry_after_seconds)
    }

    /// For when there is no room for all of it. It keeps its code, and the start of its message.
    pub fn abridged(self) -> Self {
        let message = format!("{:.48}...", self.message);
        Self { message, object: None, id: None, key: None, ..self }
    }

    pub fn about(self, object: impl Display) -> Self {
        Self { object: Some(object.to_string()), ..self }
    }

    pub fn answering(self, id: &str, key: Option<&str>) -> Self {
        Self { id: Some(id.into()), key: key.map(Into::into), ..self }
    }

    /// `None` is the directory.
    pub fn at(self, controller: Option<ControllerId>) -> Self {
        Self { controller: Some(controller.map(|controller| controller.0)), ..self }
    }

    /// Names `owner` in an abort that names nothing yet, as when this node's own limits are met.
    pub fn or_at(self, owner: impl FnOnce() -> Option<ControllerId>) -> Self {
        let is_vague = self.controller.is_none() && self.object.is_none();
        let owner = (is_vague && self.outcome == Outcome::Aborted).then(owner).flatten();
        if owner.is_some() { self.at(owner) } else { self }
    }

    pub fn retry_after(self, seconds: u16) -> Self {
        Self { retry_after_seconds: seconds, ..self }
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        match &failure {
            Failure::Contended(object) => Code::Contended.because(&failure).about(object),
            Failure::Unreachable(controller) | Failure::Damaged(controller) => {
                Code::Unreachable.because(&failure).at(Some(*controller))
            }
            Failure::ArchiveUnavailable(controller) => {
                Code::ArchiveUnavailable.because(&failure).at(Some(*controller))
            }
            Failure::NoClock | Failure::OutOfDate => Code::Unreachable.because(failure).at(None),
            Failure::TooOld | Failure::KeyExpired => Code::TooOld.because(failure),
            Failure::Overloaded(by) | Failure::OverMemoryShare(by) => {
                Code::Overloaded.because(&failure).or_at(|| *by)
            }
            Failure::OverFuelQuota { on, for_seconds } => {
                let seconds = (*for_seconds).min(RETRY_AFTER_SECONDS_MAX.into()) as u16;
                Limit::FuelQuota.met(&failure).at(Some(*on)).retry_after(seconds)
            }
            Failure::OverStorageQuota { .. } => {
                Limit::StorageQuota.met(&failure).retry_after(RETRY_AFTER_SECONDS_MAX)
            }
            Failure::DiskFull(group) | Failure::OverDiskShare(group) => {
                Limit::DiskSpace.met(&failure).at(*group)
            }
            Failure::Splitting(controller) => Limit::Split.met(&failure).at(Some(*controller)),
            Failure::Closed => Code::Closed.because(failure),
            Failure::Unknown => Code::Undecided.because(failure),
            Failure::KeyReused => Code::KeyReused.because(failure),
            Failure::Misfit(misfit) => Code::of_misfit(misfit).because(misfit),
            Failure::FutureCut => Code::FutureIdentifier.because(failure),
        }
    }
}

impl From<DirectoryError> for Problem {
    fn from(error: DirectoryError) -> Self {
        let code = match &error {
            // The command may yet take effect, so it must not be called aborted.
            DirectoryError::Unavailable | DirectoryError::Unsaved => Code::Undecided,
            DirectoryError::Rejected(rejection) => match rejection {
                Rejection::InvalidModule(_) => Code::InvalidModule,
                Rejection::Incompatible(_)
                | Rejection::OneWay(_)
                | Rejection::DropsRules(_)
                | Rejection::KindTaken { .. } => Code::IncompatibleProgram,
                Rejection::Placement(PlacementError::Busy(_)) => Code::Overtaken,
                Rejection::Placement(PlacementError::Indivisible(..)) => Code::InvalidParameter,
                Rejection::Placement(_)
                | Rejection::UnspokenProtocol(_)
                | Rejection::StrandsDirectory => Code::Unsafe,
                Rejection::Unconfirmed => Code::Closed,
                Rejection::NoSuchNode => Code::UnknownNode,
                Rejection::InvalidAddress => Code::InvalidAddress,
                Rejection::Overtaken(_) => Code::Overtaken,
                Rejection::Unauthorized
                | Rejection::NoInvitation
                | Rejection::SpentInvitation
                | Rejection::RevokedKey => Code::Unauthorized,
                Rejection::TooManyTokens
                | Rejection::TooManyInvitations
                | Rejection::TooManyChildren
                | Rejection::TooManyScopes => Code::TooLarge,
            },
        };
        code.because(error)
    }
}

impl From<Rejection> for Problem {
    fn from(rejection: Rejection) -> Self {
        DirectoryError::from(rejection).into()
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let mut response = super::json(self.code.status(), &self);
        self.limit.map(|limit| response.extensions_mut().insert(limit));
        let headers = response.headers_mut();
        if let Some(seconds) = self.wait() {
            headers.insert(header::RETRY_AFTER, seconds.into());
        } else if self.code == Code::Unauthorized {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        // For `naming`, which knows what was asked.
        response.extensions_mut().insert(self);
        response
    }
}
