//! A `cluster.toml` that was copied to a new machine, and may be from before any number of edits.

use super::{ArchiveUrl, ClusterConfig};

impl ClusterConfig {
    /// These settings, which a running node has given, with all that `copy` says of where things are.
    /// The running node may be the one that has missed an edit, so the longer retention is kept, and so is
    /// an archive or a store that only the copy names.
    pub fn located_by(mut self, copy: Self) -> Self {
        self.archive = self.archive.take().or_else(|| copy.archive.clone());
        self.personal = self.personal.take().or_else(|| copy.personal.clone());
        let archives =
            self.archive.as_mut().zip(copy.archive).map(|(it, own)| (&mut it.url, own.url));
        let stores =
            self.personal.as_mut().zip(copy.personal).map(|(it, own)| (&mut it.url, own.url));
        for (url, own) in archives.into_iter().chain(stores) {
            // A shared folder may be mounted at another path here.
            if matches!((&*url, &own), (ArchiveUrl::Folder(_), ArchiveUrl::Folder(_))) {
                *url = own;
            }
        }
        self.receipt_retention = self.receipt_retention.max(copy.receipt_retention);
        (self.nodes, self.joined) = (copy.nodes, copy.joined);
        self.set_tls(self.tls);
        self
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Digest, NodeId};

    use crate::config::{ArchiveConfig, ClusterConfig, PersonalConfig, example};

    #[test]
    fn a_copy_gives_only_addresses_and_paths_and_neither_side_shortens_the_retention() {
        let store = |url: &str| Some(PersonalConfig { url: url.parse().unwrap(), quota: None });
        let mut copy = ClusterConfig { personal: store("/mnt/people"), ..example() };
        let running = ClusterConfig {
            receipt_retention: 7 * copy.receipt_retention,
            operator_token_hash: Digest::of(b"another"),
            archive: Some(ArchiveConfig::at("s3://history/old".parse().unwrap())),
            personal: store("/srv/people"),
            ..copy.clone()
        };
        copy.address_mut(NodeId(0)).peer = "localhost:1".into();
        let (nodes, personal) = (copy.nodes.clone(), copy.personal.clone());
        let expected = ClusterConfig { nodes, personal, ..running.clone() };
        assert_eq!(running.clone().located_by(copy.clone()), expected);
        let from_a_stale_node =
            ClusterConfig { personal: None, ..copy }.located_by(running.clone());
        assert_eq!(from_a_stale_node.receipt_retention, running.receipt_retention);
        assert_eq!(
            (from_a_stale_node.archive, from_a_stale_node.personal),
            (running.archive, running.personal)
        );
    }
}
