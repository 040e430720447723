//! What a node finds out about a store before it relies on it: which store it is, and how it behaves.

use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::Bytes;
use hopwire_model::Digest;
use object_store::{GetOptions, PutMode};
use tokio::time::Instant;

use super::PersonalStore;
use crate::s3::explain;

/// Neither name is a person's, since those have an `@`.
const IDENTITY: &str = "identity";
const PROBE: &str = "Probe";
/// A bucket's settings can change while a node runs.
const TEST_HOLDS_FOR: Duration = Duration::from_secs(60);

impl PersonalStore {
    /// The store's identity. It is given a random one if it has none.
    pub async fn establish_identity(&self) -> io::Result<Digest> {
        self.check_is_there().await?;
        self.check_behaviour().await?;
        let drawn = format!("{}\n", Digest(rand::random()));
        let held = self.create(&self.people.clone().join(IDENTITY), drawn.into()).await?;
        parse(&held).ok_or_else(|| io::Error::other("its file people/identity is damaged"))
    }

    /// Fails for any other store, and so also for a mount point that has nothing mounted.
    pub async fn check_identity(&self, wanted: Digest) -> io::Result<()> {
        let found = self.read(&self.people.clone().join(IDENTITY)).await?;
        if found.and_then(|it| parse(&it)) == Some(wanted) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "it is not the store that the cluster uses, whose file people/identity holds {wanted}; \
             mount that store, or mend [personal] in this node's cluster.toml"
        )))
    }

    /// Refuses a store in which a change could destroy a value or leave an erased one. Reads need no test,
    /// since each value is checked against its reference.
    pub(super) async fn check_behaviour(&self) -> io::Result<()> {
        let mut passed_at = self.passed_at.lock().await;
        if passed_at.is_none_or(|it| it.elapsed() >= TEST_HOLDS_FOR) {
            if let Some(flaw) = self.find_flaw().await? {
                return Err(io::Error::other(format!("it cannot be used, since it {flaw}")));
            }
            *passed_at = Some(Instant::now());
        }
        Ok(())
    }

    async fn find_flaw(&self) -> io::Result<Option<&'static str>> {
        let probe = self.people.clone().join(PROBE);
        let write = async |mode: PutMode| {
            self.objects.put_opts(&probe, Bytes::new().into(), mode.into()).await.map_err(explain)
        };
        let version = write(PutMode::Overwrite).await?.version;
        match write(PutMode::Create).await {
            Ok(_) => return Ok(Some("ignores If-None-Match, so a repeat would replace a value")),
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            Err(error) => return Err(error),
        }
        if self.read(&self.people.clone().join(PROBE.to_lowercase())).await?.is_some() {
            return Ok(Some("ignores the case of names, so it would take one person for another"));
        }
        // Some servers name a version for every upload, and keep only the last.
        if version.as_ref().is_some_and(|it| it != "null") {
            write(PutMode::Overwrite).await?;
            let earlier = GetOptions { version, ..GetOptions::default() };
            match self.objects.get_opts(&probe, earlier).await.map_err(explain) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) if error.kind() != ErrorKind::PermissionDenied => return Err(error),
                _ => return Ok(Some("keeps versions, so it would keep what was erased")),
            }
        }
        Ok(None)
    }
}

/// An operator may have written it.
fn parse(file: &[u8]) -> Option<Digest> {
    str::from_utf8(file).ok()?.trim_start_matches('\u{feff}').trim().parse().ok()
}
