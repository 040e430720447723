//! Reading more than one object: the change feed, a kind's list, and what audits stream.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::client::escaped;
use crate::{Client, Error, KeyRange};

/// Where to go on from in the feed or a list. The default is the start, as of now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cursor<'a> {
    /// The last page's `next`.
    pub after: Option<&'a str>,
    /// At most this many. The node has a limit of its own.
    pub limit: Option<u32>,
    /// The cut to read at.
    pub at: Option<&'a str>,
}

/// A page of the change feed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeedPage<T = Transaction> {
    /// In identifier order.
    pub transactions: Vec<T>,
    /// Where the next page starts.
    pub next: String,
    /// Whether the page reaches the cut.
    pub caught_up: bool,
}

/// A whole transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transaction {
    /// Its place in the order of all transactions.
    pub history_id: String,
    /// That identifier's time, in RFC 3339.
    #[serde(default)]
    pub time: String,
    /// The object it addressed.
    pub object: String,
    /// The message it sent.
    pub message: String,
    /// The message's arguments, by name.
    pub arguments: Value,
    /// Its idempotency key.
    pub request: String,
    /// `committed` or `refused`.
    pub outcome: String,
    /// Everything it appended, on every controller.
    pub entries: Vec<Append>,
    /// Everything else.
    #[serde(flatten)]
    pub rest: Map<String, Value>,
}

/// An entry that a transaction appended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Append {
    /// Whose history it is in.
    pub object: String,
    /// Its place there, from 1.
    pub seq: u64,
    /// The state after it; null after a destroy.
    pub fields: Value,
    /// Everything else.
    #[serde(flatten)]
    pub rest: Map<String, Value>,
}

/// A page of a kind's objects.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListPage {
    /// In the index's order, or else that of id. There may be none, and yet more to come.
    pub objects: Vec<Listed>,
    /// Where the next page starts; `None` at the end.
    pub next: Option<String>,
    /// The cut that was read. Give it with the next page.
    pub at: String,
}

/// An object in a list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    /// `kind:name`.
    pub id: String,
    /// The number of entries in its history.
    pub seq: u64,
    /// The transaction that last changed it.
    pub history_id: String,
    /// That identifier's time, in RFC 3339.
    #[serde(default)]
    pub time: String,
    /// Its fields, by name.
    pub fields: Value,
}

/// Where a range of the record can be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Controller {
    /// Its number.
    pub id: u16,
    /// The keys that it owns, until it splits.
    pub range: KeyRange,
    /// Always in the same order.
    pub replicas: Vec<Replica>,
}

/// One of a controller's replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    /// Where it serves clients.
    pub url: String,
    /// It is up, and has caught up.
    pub ready: bool,
    /// It leads its controller.
    pub leader: bool,
}

impl Cursor<'_> {
    pub(crate) fn query(self) -> String {
        let after = self.after.map(|after| format!("after={}", escaped(after)));
        let limit = self.limit.map(|limit| format!("limit={limit}"));
        let at = self.at.map(|at| format!("at={}", escaped(at)));
        [after, limit, at].into_iter().flatten().collect::<Vec<_>>().join("&")
    }
}

/// Where the record can be read, and how long a key is remembered.
#[derive(Clone, Debug)]
pub struct Controllers {
    /// Their ranges cover every key once.
    pub controllers: Vec<Controller>,
    /// How long the node that answered keeps receipts.
    pub receipt_retention_ms: u64,
    /// How far from its date a dated id can be created.
    pub dated_id_window_ms: u64,
}

/// [`Controllers`], as a node gives them.
#[derive(Deserialize)]
struct Listing {
    controllers: Vec<Vec<Replica>>,
    ranges: Vec<OwnedRange>,
    receipt_retention_ms: u64,
    dated_id_window_ms: u64,
}

#[derive(Deserialize)]
struct OwnedRange {
    controller: u16,
    range: KeyRange,
}

impl Client {
    /// The transactions that follow `cursor`. Following `next` from page to page gives every
    /// transaction once, whichever nodes answer. [`Self::read_feed`] does that, and far faster.
    pub async fn feed(&self, cursor: Cursor<'_>) -> Result<FeedPage, Error> {
        self.fetch(&format!("/v1/feed?{}", cursor.query())).await?.success()?.json()
    }

    /// A page of the objects of `kind` that exist at a cut.
    pub async fn list(&self, kind: &str, cursor: Cursor<'_>) -> Result<ListPage, Error> {
        let path = format!("/v1/kinds/{}/objects?{}", escaped(kind), cursor.query());
        self.fetch(&path).await?.success()?.json()
    }

    /// A page of the letters that were refused, and are not tried again. An operator can send each
    /// the message `retry` or `discard`.
    pub async fn refused_letters(&self, cursor: Cursor<'_>) -> Result<ListPage, Error> {
        let path = format!("/v1/kinds/letter/objects?refused=true&{}", cursor.query());
        self.fetch(&path).await?.success()?.json()
    }

    /// What an audit needs to know before it reads the record.
    pub async fn controllers(&self) -> Result<Controllers, Error> {
        let Listing { controllers, ranges, receipt_retention_ms, dated_id_window_ms } =
            self.fetch("/v1/controllers").await?.success()?.json()?;
        let controller =
            |(OwnedRange { controller: id, range }, replicas)| Controller { id, range, replicas };
        let controllers = ranges.into_iter().zip(controllers).map(controller).collect();
        Ok(Controllers { controllers, receipt_retention_ms, dated_id_window_ms })
    }

    /// A page of the record in a range of keys, still encoded. With `here`, only from the disk of
    /// the node that is asked.
    pub async fn scan_page(
        &self,
        KeyRange { first, last }: &KeyRange,
        after: &str,
        at: &str,
        here: bool,
    ) -> Result<Bytes, Error> {
        let query = Cursor { after: Some(after), limit: None, at: Some(at) }.query();
        let path = format!("/v1/scan?first={first}&last={last}&{query}&here={here}");
        Ok(self.fetch(&path).await?.success()?.body)
    }

    /// As [`Self::scan_page`], without the records.
    pub async fn entries(
        &self,
        KeyRange { first, last }: &KeyRange,
        after: &str,
        at: &str,
    ) -> Result<Bytes, Error> {
        let query = Cursor { after: Some(after), limit: None, at: Some(at) }.query();
        let path = format!("/v1/scan?first={first}&last={last}&{query}&entries_only=true");
        Ok(self.fetch(&path).await?.success()?.body)
    }

    /// The answer of `/v1/backup`, or of the route `below` it, in the terms of the backup's format.
    pub async fn backup_part(&self, below: &str) -> Result<crate::Response, Error> {
        self.fetch(&format!("/v1/backup{below}")).await?.success()
    }

    /// The hash of every program version that was ever deployed.
    pub async fn modules(&self) -> Result<Vec<String>, Error> {
        #[derive(Deserialize)]
        struct Body {
            modules: Vec<String>,
        }
        Ok(self.fetch("/v1/modules").await?.success()?.json::<Body>()?.modules)
    }

    /// The WebAssembly of one program version.
    pub async fn module(&self, hash: &str) -> Result<Bytes, Error> {
        Ok(self.fetch(&format!("/v1/modules/{}", escaped(hash))).await?.success()?.body)
    }
}
