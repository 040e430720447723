//! The `[archive]` table: where old history goes, and how soon.

use std::fmt;
use std::path::{Component, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{ConfigError, as_span, as_text};
use crate::s3::Prefix;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    #[serde(with = "as_text")]
    pub url: ArchiveUrl,
    /// A segment is sealed, and then archived, once it has been open for this long, or is full.
    #[serde(default = "seal_every", with = "as_span")]
    pub seal_every: Duration,
    /// With `drop_local_copies`, the nodes keep between one and two such periods of history.
    #[serde(default = "close_index_every", with = "as_span")]
    pub close_index_every: Duration,
    /// Keeps the nodes' disks small however old the cluster is. It is off because the archive then has the
    /// only copy of old history, which nothing scrubs or repairs. Turn it on for an archive that keeps
    /// redundant copies of its own. See journal/repair-and-room.md.
    #[serde(default)]
    pub drop_local_copies: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ArchiveUrl {
    S3 {
        bucket: String,
        prefix: String,
    },
    /// The same on every node. A relative one is beside `cluster.toml`.
    Folder(PathBuf),
}

fn seal_every() -> Duration {
    hopwire_storage::Options::default().seal_every
}

fn close_index_every() -> Duration {
    hopwire_storage::Options::default().close_index_every
}

impl ArchiveConfig {
    pub fn at(url: ArchiveUrl) -> Self {
        let (seal_every, close_index_every) = (seal_every(), close_index_every());
        Self { url, seal_every, close_index_every, drop_local_copies: false }
    }

    /// A folder that moves with the rest of a cluster on one machine.
    pub fn beside_config() -> Self {
        Self::at(ArchiveUrl::Folder("archive".into()))
    }
}

impl ArchiveUrl {
    /// For a command line, where a relative folder is within the current one.
    pub fn from_argument(text: &str) -> Result<Self, ConfigError> {
        match text.parse()? {
            _ if Self::is_mistyped_bucket(text) => Err(ConfigError::ArchiveUrl(text.into())),
            Self::Folder(folder) => std::path::absolute(folder)
                .map(Self::Folder)
                .map_err(|_| ConfigError::ArchiveUrl(text.into())),
            Self::S3 { prefix, .. } if Prefix::new(&prefix).literal.is_none() => {
                Err(ConfigError::S3Prefix)
            }
            url => Ok(url),
        }
    }

    /// Libraries for paths turn `s3://bucket` into `s3:/bucket`, which must not pass for a local folder.
    pub fn is_mistyped_bucket(text: &str) -> bool {
        text.to_ascii_lowercase().starts_with("s3:") && !text.starts_with("s3://")
    }
}

impl FromStr for ArchiveUrl {
    type Err = ConfigError;

    fn from_str(text: &str) -> Result<Self, ConfigError> {
        let url = match text.split_once("://") {
            Some(("s3", path)) => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                let is_allowed = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
                (!bucket.is_empty() && bucket.chars().all(is_allowed)).then(|| Self::S3 {
                    bucket: bucket.into(),
                    prefix: prefix.trim_matches('/').into(),
                })
            }
            Some(_) => None,
            None => {
                let folder = PathBuf::from(text);
                let climbs = folder.components().any(|it| it == Component::ParentDir);
                (!text.is_empty() && !climbs).then_some(Self::Folder(folder))
            }
        };
        url.ok_or_else(|| ConfigError::ArchiveUrl(text.into()))
    }
}

impl fmt::Display for ArchiveUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
            Self::Folder(folder) => folder.display().fmt(f),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archive_is_a_bucket_or_a_folder() {
        for text in ["s3://bucket", "s3://bucket/a/b/", "/mnt/archive", "archive"] {
            let url: ArchiveUrl = text.parse().unwrap();
            assert_eq!(url.to_string().parse::<ArchiveUrl>().unwrap(), url);
            assert_eq!(matches!(url, ArchiveUrl::S3 { .. }), text.starts_with("s3"));
        }
        for text in ["", "s3://", "s3://key:secret@bucket", "gs://bucket", "../archive"] {
            assert!(text.parse::<ArchiveUrl>().is_err(), "{text}");
        }
    }
}
