//! Every way that a program can end without committing, each with its stable code.

use compact_str::CompactString;
use hopwire_model::{AbandonedHistory, ObjectId, PublicId, Verdict};
use wasmi::TrapCode;

use crate::limits::{MEMORY_BYTES_MAX, OBJECTS_MAX};

const CODE_BYTES_MAX: usize = 64;
const MESSAGE_BYTES_MAX: usize = 1024;

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("{message}")]
    ByProgram { code: CompactString, message: String },
    #[error("{0}")]
    Trapped(String),
    #[error("{place}: {crash}")]
    Located { crash: Box<Self>, place: String },
    #[error("the program has no message \"{message}\" for {object}")]
    UnknownMessage { object: ObjectId, message: CompactString },
    #[error("the arguments are not those that this version of the program takes")]
    BadArguments,
    #[error("only an operator may send this message")]
    NotExposed,
    #[error("a member creates only objects whose names end in @ and its own name")]
    ForeignHome,
    #[error("only the cluster's own courier delivers a letter")]
    NotCourier,
    #[error("the letter's time has not come")]
    NotDue,
    #[error("{0} does not exist")]
    NotFound(ObjectId),
    #[error("{0} already exists")]
    AlreadyExists(ObjectId),
    #[error("{0} was destroyed; it cannot be changed, and its id is never used again")]
    Destroyed(ObjectId),
    #[error("{0} cannot be created and destroyed by the same transaction")]
    CreatedAndDestroyed(ObjectId),
    #[error("{0} was read at a history identifier, and the past cannot be changed")]
    ReadOnly(ObjectId),
    #[error("{0} is not of a kind that this program declares")]
    ForeignKind(ObjectId),
    #[error(
        "an object id is kind:name, with a kind of up to 32 lower-case letters, digits or '_', and \
         a name of up to 128 letters, digits or any of '-_.@'"
    )]
    InvalidId,
    #[error("not a history identifier: take one from an answer, or from /v1/now")]
    InvalidIdentifier,
    #[error("the history identifier {0} is later than this transaction")]
    FutureIdentifier(PublicId),
    #[error("{0}")]
    AbandonedHistory(Box<AbandonedHistory>),
    #[error("a tally of {0} would not fit in 64 bits")]
    Overflow(ObjectId),
    #[error("the program ran for too long; look for an endless loop, or do less at once")]
    OutOfFuel,
    #[error("the program used more than {MEMORY_BYTES_MAX} bytes of memory; do less at once")]
    OutOfMemory,
    #[error("the program's calls nest too deeply")]
    StackOverflow,
    #[error("the program touched more than {OBJECTS_MAX} objects; do less at once")]
    TooManyObjects,
    #[error("{what} would take more than {limit} bytes; split it up")]
    TooLarge { what: String, limit: usize },
}

impl wasmi::errors::HostError for Refusal {}

impl Refusal {
    /// A program's own refusal, from bytes that it chose.
    pub fn by_program(code: &[u8], message: &[u8]) -> Self {
        let Some(code) = str::from_utf8(code).ok().filter(|code| is_code(code)) else {
            return Self::Trapped(format!(
                "a refusal's code is 1 to {CODE_BYTES_MAX} lower-case letters, digits or '_'"
            ));
        };
        let message = &message[..message.len().min(MESSAGE_BYTES_MAX)];
        Self::ByProgram { code: code.into(), message: String::from_utf8_lossy(message).into() }
    }

    /// The program did something that no SDK does.
    pub fn misuse(what: &str) -> Self {
        Self::Trapped(format!("the program broke the host's interface: {what}"))
    }

    /// Whether the program's author needs a line number to make sense of it.
    pub fn is_crash(&self) -> bool {
        matches!(self.code(), "trapped" | "out_of_fuel" | "out_of_memory" | "stack_overflow")
    }

    pub fn at(self, place: Option<String>) -> Self {
        match place {
            Some(place) => Self::Located { crash: Box::new(self), place },
            None => self,
        }
    }

    fn code(&self) -> &str {
        match self {
            Self::ByProgram { code, .. } => code,
            Self::Trapped(_) => "trapped",
            Self::Located { crash, .. } => crash.code(),
            Self::UnknownMessage { .. } => "unknown_message",
            Self::BadArguments => "bad_arguments",
            Self::NotExposed | Self::ForeignHome | Self::NotCourier => "forbidden",
            Self::NotDue => "not_due",
            Self::NotFound(_) => "not_found",
            Self::AlreadyExists(_) => "already_exists",
            Self::Destroyed(_) => "destroyed",
            Self::CreatedAndDestroyed(_) => "created_and_destroyed",
            Self::ReadOnly(_) => "read_only",
            Self::ForeignKind(_) => "foreign_kind",
            Self::InvalidId => "invalid_id",
            Self::InvalidIdentifier => "invalid_identifier",
            Self::FutureIdentifier(_) => "future_identifier",
            Self::AbandonedHistory(_) => "abandoned_history",
            Self::Overflow(_) => "overflow",
            Self::OutOfFuel => "out_of_fuel",
            Self::OutOfMemory => "out_of_memory",
            Self::StackOverflow => "stack_overflow",
            Self::TooManyObjects => "too_many_objects",
            Self::TooLarge { .. } => "too_large",
        }
    }
}

fn is_code(code: &str) -> bool {
    (1..=CODE_BYTES_MAX).contains(&code.len())
        && code.bytes().all(|b| b.is_ascii_lowercase() || b.is_ascii_digit() || b == b'_')
}

impl From<&wasmi::Error> for Refusal {
    fn from(error: &wasmi::Error) -> Self {
        if let Some(refusal) = error.downcast_ref::<Self>() {
            return refusal.clone();
        }
        match error.as_trap_code() {
            Some(TrapCode::OutOfFuel) => Self::OutOfFuel,
            Some(TrapCode::GrowthOperationLimited) => Self::OutOfMemory,
            Some(TrapCode::StackOverflow) => Self::StackOverflow,
            _ => Self::Trapped(error.to_string()),
        }
    }
}

impl From<Refusal> for wasmi::Error {
    fn from(refusal: Refusal) -> Self {
        Self::host(refusal)
    }
}

impl From<Refusal> for Verdict {
    fn from(refusal: Refusal) -> Self {
        Self::Refused { code: refusal.code().into(), message: refusal.to_string() }
    }
}
