//! Testing that a server honours the conditions of an upload.
//!
//! Some accept `If-Match` and `If-None-Match` and ignore them. Nothing would then fence a second
//! writer, or an upload that arrives late, and either can overwrite history that is committed.

use std::io::ErrorKind::{AlreadyExists, NotFound};
use std::path::Path;

use bytes::Bytes;

use crate::error::At;
use crate::{Bucket, Condition, ETag, Error, Put, Result, files};

const NO_OBJECTS_TAG: &str = "\"00000000000000000000000000000000\"";

/// Makes uploads whose conditions cannot hold, and fails if the server takes one. They go to an object
/// that nothing reads. It has no bytes, so a prefix that has only this object still counts as empty.
pub(crate) fn check(root: &Path, bucket: &dyn Bucket) -> Result<()> {
    let probes = [
        ("If-Match", Condition::Matches(ETag(NO_OBJECTS_TAG.into()))),
        ("If-None-Match", Condition::IsAbsent),
    ];
    let puts = probes.clone().map(|(_, condition)| Put {
        name: files::PROBE.into(),
        contents: Bytes::new(),
        condition,
    });
    let ignored = || {
        for ((header, _), answer) in probes.iter().zip(bucket.put_all(&puts)) {
            if !matches!(&answer, Err(error) if matches!(error.kind(), AlreadyExists | NotFound)) {
                return answer.map(|_| Some(*header)).at(&root.join(files::PROBE));
            }
        }
        Ok(None)
    };
    // The first try makes the object if it is not there yet, so only a second one can convict the server.
    match ignored()?.map(|_| ignored()).transpose()?.flatten() {
        Some(header) => Err(Error::IgnoresConditions { path: root.into(), header }),
        None => Ok(()),
    }
}
