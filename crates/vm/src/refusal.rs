//! Every way that a program can end without committing, each with its stable code.

use compact_str::CompactString;
use hopwire_model::{AbandonedHistory, ObjectId, PublicId, Time, Verdict};

use crate::Invocation;
use crate::limits::OBJECTS_MAX;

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
    #[error(
        "the letter is waiting to be delivered; only one that was refused can be retried or discarded"
    )]
    StillWaiting,
    #[error("{0} does not exist")]
    NotFound(ObjectId),
    #[error("{0} already exists")]
    AlreadyExists(ObjectId),
    #[error("{0} was destroyed; it cannot be changed, and its id is never used again")]
    Destroyed(ObjectId),
    #[error(
        "{object} is dated {seconds} s before this request, and can be created only within \
         {window} s of its date; make a new id, from the milliseconds that /v1/now gives"
    )]
    IdTooOld { object: ObjectId, seconds: u64, window: u64 },
    #[error(
        "{object} is dated {seconds} s after this request, and can be created only within \
         {window} s of its date; make a new id, from the milliseconds that /v1/now gives"
    )]
    IdTooFarAhead { object: ObjectId, seconds: u64, window: u64 },
    #[error("{0} cannot be created and destroyed by the same transaction")]
    CreatedAndDestroyed(ObjectId),
    #[error("{0} was read at a history identifier, and the past cannot be changed")]
    ReadOnly(ObjectId),
    #[error("a query changes nothing and sends nothing, but this one would write {0}")]
    ChangedByQuery(ObjectId),
    #[error("{0} is not of a kind that this program declares")]
    ForeignKind(ObjectId),
    #[error("{}", hopwire_model::InvalidObjectId)]
    InvalidId,
    #[error("{}", hopwire_model::InvalidHistoryId)]
    InvalidIdentifier,
    #[error("the history identifier {0} is later than this transaction")]
    FutureIdentifier(PublicId),
    #[error("the time {0} is later than now(); read at an earlier one")]
    FutureTime(String),
    #[error("{0}")]
    AbandonedHistory(Box<AbandonedHistory>),
    #[error("{0} is another firm's, and a member may make a bounded add only to a shared tally")]
    PrivateTally(ObjectId),
    #[error("a tally of {0} would not fit in 64 bits")]
    Overflow(ObjectId),
    #[error(
        "the total of \"{total}\" would change{by_how_much}, and this message does not issue it; \
         add to other tallies all that is taken from one"
    )]
    Unbalanced { total: CompactString, by_how_much: String },
    #[error("{0} still holds some \"{1}\"; bring that tally to zero before destroying it")]
    DestroysBalance(ObjectId, CompactString),
    #[error("the field by which {0} conserves \"{1}\" cannot change; create another object")]
    ChangesCurrency(ObjectId, CompactString),
    #[error("the program ran for too long; look for an endless loop, or do less at once")]
    OutOfFuel,
    #[error("the program used more than {0} bytes of memory; do less at once")]
    OutOfMemory(usize),
    #[error("the program's calls nest too deeply")]
    StackOverflow,
    #[error("the program touched more than {OBJECTS_MAX} objects; do less at once")]
    TooManyObjects,
    #[error("{what} would take more than {limit} bytes; split it up")]
    TooLarge { what: String, limit: usize },
}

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

    pub fn outside_window(object: &ObjectId, request: &Invocation) -> Self {
        let (object, date) = (object.clone(), object.date().unwrap_or_default());
        let seconds = date.0.abs_diff(request.time.0).div_ceil(1_000_000_000);
        let window = request.dated_id_window.as_secs();
        match date < request.time {
            true => Self::IdTooOld { object, seconds, window },
            false => Self::IdTooFarAhead { object, seconds, window },
        }
    }

    /// The program did something that no SDK does.
    pub fn misuse(what: &str) -> Self {
        Self::Trapped(format!("the program broke the host's interface: {what}"))
    }

    /// Whether the program's author needs a line number to make sense of it.
    pub fn is_crash(&self) -> bool {
        Verdict::CRASHES.contains(&self.code())
    }

    /// The time of the identifier that was too late to read at.
    pub fn refused_cut(&self) -> Option<Time> {
        match self {
            Self::FutureIdentifier(at) => Some(at.unchecked().time),
            _ => None,
        }
    }

    /// For the program's author, where no code is shown beside it.
    pub fn explained(&self) -> String {
        if self.is_crash() { self.to_string() } else { format!("refused {}: {self}", self.code()) }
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
            Self::NotExposed | Self::ForeignHome | Self::NotCourier | Self::PrivateTally(_) => {
                "forbidden"
            }
            Self::StillWaiting => "still_waiting",
            Self::NotDue => "not_due",
            Self::NotFound(_) => "not_found",
            Self::AlreadyExists(_) => "already_exists",
            Self::Destroyed(_) => "destroyed",
            Self::IdTooOld { .. } => "id_too_old",
            Self::IdTooFarAhead { .. } => "id_too_far_ahead",
            Self::CreatedAndDestroyed(_) => "created_and_destroyed",
            Self::ReadOnly(_) | Self::ChangedByQuery(_) => "read_only",
            Self::ForeignKind(_) => "foreign_kind",
            Self::InvalidId => "invalid_id",
            Self::InvalidIdentifier => "invalid_identifier",
            Self::FutureIdentifier(_) | Self::FutureTime(..) => "future_identifier",
            Self::AbandonedHistory(_) => "abandoned_history",
            Self::Overflow(_) => "overflow",
            Self::Unbalanced { .. } | Self::DestroysBalance(..) | Self::ChangesCurrency(..) => {
                "unbalanced"
            }
            Self::OutOfFuel => "out_of_fuel",
            Self::OutOfMemory(_) => "out_of_memory",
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

impl From<Refusal> for Verdict {
    fn from(refusal: Refusal) -> Self {
        Self::Refused { code: refusal.code().into(), message: refusal.to_string() }
    }
}
