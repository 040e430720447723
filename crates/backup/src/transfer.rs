//! What a node tells a backup. Each answer names its cluster, since a restored cluster may come to
//! listen at the same addresses, and takes the same tokens.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ClusterId, Expiry, Id, Identity, KeyRange, Landmark, Page, Retentions, Settings};

/// What there is to copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub identity: Identity,
    /// It covers every change that was acknowledged before the request.
    pub catalog_version: u64,
    pub settings: Settings,
    /// They cover every key once.
    pub ranges: Vec<Holder>,
    /// Every node's URL, for the [`Report`].
    #[serde(default)]
    pub nodes: Vec<String>,
    /// A cluster that goes back to before the request will lack this. `None` before protocol 27.
    #[serde(default)]
    pub landmark: Option<Landmark>,
    /// Whether the cluster lacks the landmark that the request showed.
    #[serde(default)]
    pub went_back: bool,
    /// Whether that landmark is too old for the cluster to judge.
    #[serde(default)]
    pub cannot_tell: bool,
}

/// What a follower tells each node, so that the nodes can show its lag even once it has died.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub cluster: ClusterId,
    /// The latest that is saved for every key.
    pub cut: Id,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub keys: KeyRange,
    /// The nodes that have these keys on their own disks, the least busy first.
    pub urls: Vec<String>,
}

/// A page on its way: one line of JSON, and then the rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub identity: Identity,
    /// What it was read at. The page ends earlier if there is more.
    pub cut: Id,
    pub expiry: Expiry,
    pub retentions: Retentions,
    pub page: Page,
}

#[derive(Serialize, Deserialize)]
struct Head {
    identity: Identity,
    cut: Id,
    expiry: Expiry,
    #[serde(default)]
    retentions: Retentions,
    keys: KeyRange,
    after: Id,
    through: Id,
}

impl Delivery {
    pub fn encode(&self) -> Vec<u8> {
        let &Self { identity, cut, expiry, page: Page { keys, after, through, ref rows }, .. } =
            self;
        let retentions = self.retentions.clone();
        let head = Head { identity, cut, expiry, retentions, keys, after, through };
        let head = serde_json::to_vec(&head).expect("it has only strings for keys");
        [&head[..], b"\n", rows].concat()
    }

    pub fn decode(bytes: &Bytes) -> serde_json::Result<Self> {
        let line = bytes.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
        let Head { identity, cut, expiry, retentions, keys, after, through } =
            serde_json::from_slice(line)?;
        let page = Page { keys, after, through, rows: bytes.slice(line.len()..) };
        Ok(Self { identity, cut, expiry, retentions, page })
    }
}
