//! What clients sent and what they got back, in the terms of the public HTTP interface.

use std::fmt;
use std::io::{self, BufRead, Write};

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::edition::Edition;

/// One HTTP request. Objects are full ids, and `at` is a history identifier.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Send {
        object: String,
        message: String,
        arguments: Value,
        key: String,
    },
    Get {
        object: String,
        at: Option<String>,
    },
    History {
        object: String,
        after: u64,
        limit: u64,
        at: Option<String>,
    },
    Receipt {
        object: String,
        key: String,
    },
    Now,
    /// A page of everything that settled, up to a cut.
    Feed {
        after: Option<String>,
        at: String,
    },
    /// Made by whoever drives the workload. Only its beginning is recorded.
    Deploy {
        edition: Edition,
    },
}

impl Call {
    /// The path and query. A `Send` is a POST, and the rest are GETs.
    pub fn path(&self) -> String {
        match self {
            Call::Send { object, message, .. } => format!("/v1/objects/{object}/{message}"),
            Call::Get { object, at: None } => format!("/v1/objects/{object}"),
            Call::Get { object, at: Some(at) } => format!("/v1/objects/{object}?at={at}"),
            Call::History { object, after, limit, at } => {
                let pin = at.as_ref().map(|at| format!("&at={at}")).unwrap_or_default();
                format!("/v1/objects/{object}/history?after={after}&limit={limit}{pin}")
            }
            Call::Receipt { object, key } => {
                let key = utf8_percent_encode(key, NON_ALPHANUMERIC);
                format!("/v1/objects/{object}/requests/{key}")
            }
            Call::Deploy { .. } => "/v1/programs".to_owned(),
            Call::Now => "/v1/now".to_owned(),
            Call::Feed { after: None, at } => format!("/v1/feed?at={at}"),
            Call::Feed { after: Some(after), at } => format!("/v1/feed?after={after}&at={at}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Http {
        status: u16,
        body: Value,
    },
    /// The call may have reached a node, but no answer came.
    Lost,
    /// The call certainly reached no node.
    NotSent,
}

/// A call and its reply. All times in a record are from one clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exchange {
    pub node: String,
    pub invoked_us: u64,
    pub completed_us: u64,
    /// Part of the closing audit, which reads every history and receipt once the load has stopped.
    pub audit: bool,
    pub call: Call,
    pub reply: Reply,
}

impl fmt::Display for Exchange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}..{} µs, {}] ", self.invoked_us, self.completed_us, self.node)?;
        match &self.call {
            Call::Send { arguments, key, .. } => {
                write!(f, "POST {} key {key} {arguments}", self.call.path())?;
            }
            Call::Deploy { edition } => write!(f, "deploy {edition:?}")?,
            Call::Receipt { object, key } => write!(f, "GET /v1/objects/{object}/requests/{key}")?,
            read => write!(f, "GET {}", read.path())?,
        }
        match &self.reply {
            Reply::Http { status, body } => write!(f, " -> {status} {body}"),
            Reply::Lost => write!(f, " -> no answer"),
            Reply::NotSent => write!(f, " -> not sent"),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub exchanges: Vec<Exchange>,
}

impl Record {
    /// Writes one exchange a line, so that `grep` can follow a key or an object through the run.
    pub fn write(&self, mut output: impl Write) -> io::Result<()> {
        for exchange in &self.exchanges {
            serde_json::to_writer(&mut output, exchange)?;
            output.write_all(b"\n")?;
        }
        output.flush()
    }

    pub fn read(input: impl BufRead) -> io::Result<Record> {
        let exchanges = input.lines().map(|line| Ok(serde_json::from_str(&line?)?));
        Ok(Record { exchanges: exchanges.collect::<io::Result<_>>()? })
    }
}
