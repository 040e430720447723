//! A few programs over two objects, and what one run of them claims.

/// Each is on the controller of the same number.
pub type Object = usize;
pub const OBJECTS: [Object; 2] = [0, 1];
/// The second object also serves as a letter to the first.
pub const LETTER: Object = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Content {
    Unborn,
    Alive(u8),
    Destroyed,
}

pub type Revision = u8;
pub const UNBORN: Revision = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Version {
    pub revision: Revision,
    pub content: Content,
}

/// Each refuses, and so only reads, unless its objects are as it needs them.
#[derive(Clone, Copy, Debug)]
pub enum Program {
    Increment(Object),
    /// Adds the other object's value to this one's.
    AddOtherTo(Object),
    /// Creates the letter, or any object that is named by a counter, and counts it.
    Send,
    Create(Object),
    /// Of a letter, this cancels it.
    Destroy(Object),
    /// Destroys the letter, and changes its target.
    Deliver,
}

impl Program {
    /// The first is the addressed object, whose owner keeps the receipt.
    pub fn reads(self) -> Vec<Object> {
        match self {
            Self::Increment(object) | Self::Create(object) | Self::Destroy(object) => vec![object],
            Self::AddOtherTo(object) => vec![object, 1 - object],
            Self::Send => vec![0, LETTER],
            Self::Deliver => vec![LETTER, 0],
        }
    }

    /// What it writes, given what it read.
    pub fn run(self, read: [Option<Content>; 2]) -> [Option<Content>; 2] {
        use Content::*;
        let only = |object, content| OBJECTS.map(|other| (other == object).then_some(content));
        match (self, read) {
            (Self::Increment(object), _) => match read[object] {
                Some(Alive(value)) => only(object, Alive(value + 1)),
                _ => [None; 2],
            },
            (Self::AddOtherTo(object), [Some(Alive(one)), Some(Alive(other))]) => {
                only(object, Alive(one + other))
            }
            (Self::Create(object), _) if read[object] == Some(Unborn) => only(object, Alive(1)),
            (Self::Destroy(object), _) if matches!(read[object], Some(Alive(_))) => {
                only(object, Destroyed)
            }
            (Self::Send, [Some(Alive(count)), Some(Unborn)]) => {
                [Some(Alive(count + 1)), Some(Alive(count))]
            }
            (Self::Deliver, [Some(Alive(value)), Some(Alive(carried))]) => {
                [Some(Alive(value + carried)), Some(Destroyed)]
            }
            _ => [None; 2],
        }
    }
}

/// One run of one request, which is also its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Run {
    pub request: usize,
    pub read: [Option<Version>; 2],
    pub written: [Option<Version>; 2],
}

impl Run {
    pub fn is_refusal(&self) -> bool {
        self.written == [None; 2]
    }
}
