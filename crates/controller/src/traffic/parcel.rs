//! A message on its way through an aide, which need not decode it.

use std::sync::OnceLock;

use bytes::Bytes;
use hopwire_model::{NodeId, encoding};
use serde::{Deserialize, Serialize};

use crate::message::Message;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    pub from: NodeId,
    pub to: NodeId,
    pub heading: Heading,
    contents: Bytes,
    #[serde(skip)]
    decoded: OnceLock<Option<Box<Message>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Heading {
    FromBusy,
    ToBusy,
}

impl Parcel {
    pub fn wrap(from: NodeId, to: NodeId, heading: Heading, message: &Message) -> Self {
        let contents = encoding::encode(message).into();
        Self { from, to, heading, contents, decoded: OnceLock::new() }
    }

    /// `None` if it holds what no parcel may, such as another.
    pub fn peek(&self) -> Option<&Message> {
        let decode = || encoding::decode(&self.contents).ok().filter(Message::may_be_funnelled);
        self.decoded.get_or_init(|| decode().map(Box::new)).as_deref()
    }

    pub fn open(self) -> Option<Message> {
        self.peek()?;
        Some(*self.decoded.into_inner()??)
    }
}
