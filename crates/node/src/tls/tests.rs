use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use tempfile::TempDir;

use super::*;
use crate::config::tests::example;

const SEAT: NodeId = NodeId(3);

/// An authority that certifies whatever it is asked to.
pub struct TestAuthority {
    keys: KeyFolder,
    _folder: TempDir,
}

impl TestAuthority {
    pub fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let keys = KeyFolder(folder.path().join("tls"));
        keys.found(ClusterId(rand::random())).unwrap();
        Self { keys, _folder: folder }
    }

    pub fn tls(&self, config: &ClusterConfig, node: NodeId) -> Tls {
        certify(&self.keys, config.cluster_id, node, &["localhost".into()]).unwrap();
        self.load(config, node).unwrap()
    }

    fn load(&self, config: &ClusterConfig, node: NodeId) -> Result<Tls, KeyError> {
        let config = ClusterConfig { tls: Some(true), ..config.clone() };
        Tls::load(&self.keys, &config, node).map(Option::unwrap)
    }
}

impl Tls {
    /// Keeps its certificate, and expects those of `cluster` from the nodes that it dials.
    pub fn posing_in(self, cluster: ClusterId) -> Self {
        Self { cluster, ..self }
    }
}

#[test]
fn a_node_does_not_start_with_keys_that_others_would_turn_away() {
    let (authority, config) = (TestAuthority::new(), example());
    let is_unfit =
        |config, node| matches!(authority.load(config, node), Err(KeyError::Unfit { .. }));
    let (keys, neighbour, other_cluster) = (&authority.keys, NodeId(4), example());
    authority.tls(&config, SEAT);
    assert!(is_unfit(&other_cluster, SEAT));
    fs::copy(keys.certificate(SEAT), keys.certificate(neighbour)).unwrap();
    fs::copy(keys.node_key(SEAT), keys.node_key(neighbour)).unwrap();
    assert!(is_unfit(&config, neighbour));
    assert!(keys.check_host(SEAT, "localhost").is_ok() && keys.check_host(SEAT, "spare").is_err());
    fs::copy(TestAuthority::new().keys.authority(), keys.authority()).unwrap();
    assert!(is_unfit(&config, SEAT));
}

#[test]
fn keys_are_written_privately_and_refused_once_they_are_not() {
    let (authority, config) = (TestAuthority::new(), example());
    authority.tls(&config, SEAT);
    let key = authority.keys.node_key(SEAT);
    for secret in [&authority.keys.0, &authority.keys.authority_key(), &key] {
        assert_eq!(fs::metadata(secret).unwrap().permissions().mode() & 0o077, 0);
    }
    fs::set_permissions(&key, Permissions::from_mode(0o604)).unwrap();
    assert!(matches!(authority.load(&config, SEAT), Err(KeyError::Exposed(_))));
}

#[tokio::test]
async fn a_client_with_the_librarys_defaults_is_not_led_to_a_slow_curve() {
    let (authority, config) = (TestAuthority::new(), example());
    let tls = authority.tls(&config, SEAT);
    let key = rcgen::KeyPair::from_pem(&fs::read_to_string(authority.keys.node_key(SEAT)).unwrap());
    assert_eq!(key.unwrap().algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);

    #[expect(deprecated)]
    let defaults = ClientConfig::builder_with_provider(ring::default_provider().into());
    let client = tls13(defaults).with_root_certificates(authority.keys.roots().unwrap());
    let client = TlsConnector::from(Arc::new(client.with_no_client_auth()));
    let (near, far) = tokio::io::duplex(READ_BYTES);
    let name = server_name(SEAT, config.cluster_id);
    let (near, _far) = tokio::join!(client.connect(name, near), tls.for_clients.accept(far));
    let group = near.unwrap().get_ref().1.negotiated_key_exchange_group().unwrap();
    assert_eq!(group.name(), rustls::NamedGroup::X25519);
}
