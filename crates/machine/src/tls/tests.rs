use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use super::*;
use crate::clock;
use crate::config::example;

const NODE: NodeId = NodeId(3);
const DAY: Duration = Duration::from_secs(86_400);

#[test]
fn a_node_does_not_start_with_keys_that_others_would_turn_away() {
    let authority = TestAuthority::new(example());
    let TestAuthority { config, keys, .. } = &authority;
    let is_unfit =
        |config, node| matches!(authority.load(config, node), Err(KeyError::Unfit { .. }));
    let (name, neighbour) = (config.name(NODE), NodeId(4));
    let other_cluster = ClusterConfig { cluster_id: example().cluster_id, ..config.clone() };
    assert!(is_unfit(&other_cluster, NODE));
    fs::copy(keys.certificate(name), keys.certificate(config.name(neighbour))).unwrap();
    assert!(is_unfit(config, neighbour));
    fs::copy(keys.node_key(name), keys.node_key(config.name(neighbour))).unwrap();
    assert!(matches!(authority.load(config, neighbour), Err(KeyError::Unlisted(_))));
    fs::copy(TestAuthority::new(example()).keys.authority(), keys.authority()).unwrap();
    assert!(is_unfit(config, NODE));
}

#[test]
fn a_node_takes_only_a_later_certificate_for_its_own_key() {
    let authority = TestAuthority::new(example());
    let (fresh, lapsed) = (authority.tls(NODE).identity, authority.lapsed(NODE).identity);
    fresh.adopt(lapsed.chain(), &[]).unwrap();
    assert!(lapsed.adopt(authority.impostor(NODE).identity.chain(), &[]).is_err());
    assert!(lapsed.expires() < clock::wall() && clock::wall() < fresh.expires());
    lapsed.adopt(fresh.chain(), &[]).unwrap();
    assert_eq!(lapsed.chain(), fresh.chain());
}

/// Tries every order of four events. A restart must not change which certificate is shown.
#[test]
fn a_valid_file_is_taken_up_once_whether_or_not_the_node_was_running() {
    #[derive(Clone, Copy, Debug)]
    enum Event {
        Grant,
        File { days: u32 },
        FutureFile,
    }
    let events =
        [Event::Grant, Event::File { days: 1 }, Event::File { days: 90 }, Event::FutureFile];
    let mut authority = TestAuthority::new(example());
    // Only grants have the shared host.
    let mut terms = authority.config.clone();
    authority.config.shared_hosts.push("example.test".into());
    let now = clock::wall();
    for number in 0..events.len().pow(4) {
        let history = [1, 4, 16, 64].map(|place| events[number / place % 4]);
        let mut file = authority.signed(&terms, NODE, now);
        authority.write(NODE, &file);
        let (running, mut expected) = (authority.tls(NODE).identity, file.clone());
        let mut kept = None;
        for event in [Event::Grant].into_iter().chain(history) {
            let mut grant = None;
            match event {
                Event::Grant => {
                    expected = authority.signed(&authority.config, NODE, now);
                    grant = Some(expected.clone());
                }
                Event::File { days } => {
                    terms.certificate_lifetime = DAY * days;
                    file = authority.signed(&terms, NODE, now);
                    expected = file.clone();
                }
                Event::FutureFile => file = authority.signed(&terms, NODE, now + DAY * 30),
            }
            authority.write(NODE, &file);
            let restarted = authority.tls(NODE).identity;
            kept.into_iter().for_each(|kept| restarted.resume(kept).unwrap());
            for identity in [&running, &restarted] {
                grant.iter().for_each(|grant| identity.adopt(grant.clone(), &[now]).unwrap());
                for clocks in [&[][..], &[now], &[]] {
                    identity.adopt_file(file.clone(), clocks).unwrap();
                    assert!(identity.chain() == expected, "at {event:?} of {history:?}");
                }
            }
            kept = restarted.kept();
        }
    }
}

#[test]
fn a_file_that_is_deleted_is_still_shown_after_a_restart() {
    let authority = TestAuthority::new(example());
    let running = authority.tls(NODE).identity;
    fs::remove_file(authority.keys.certificate(authority.config.name(NODE))).unwrap();
    let restarted = authority.tls(NODE).identity;
    restarted.resume(running.kept().unwrap()).unwrap();
    assert_eq!(restarted.chain(), running.chain());
}

#[test]
fn a_node_does_not_start_with_a_shared_host_that_no_certificate_would_match() {
    let authority = TestAuthority::new(example());
    let load = |host: &str| {
        let shared_hosts = vec![host.into()];
        authority.load(&ClusterConfig { shared_hosts, ..authority.config.clone() }, NODE)
    };
    for host in ["*.example.test", "example.test.", "example.test:443", "[::1]", ""] {
        assert!(matches!(load(host), Err(KeyError::Host(_))), "{host}");
    }
    assert!(["a.example.test", "10.0.0.1", "::1"].into_iter().all(|host| load(host).is_ok()));
}

#[test]
fn keys_are_written_privately_and_refused_once_they_are_not() {
    let authority = TestAuthority::new(example());
    let config = authority.config.clone();
    let key = authority.keys.node_key(config.name(NODE));
    for secret in [&authority.keys.0, &authority.keys.authority_key(), &key] {
        assert_eq!(fs::metadata(secret).unwrap().permissions().mode() & 0o077, 0);
    }
    fs::set_permissions(&key, Permissions::from_mode(0o604)).unwrap();
    assert!(matches!(authority.load(&config, NODE), Err(KeyError::Exposed(_))));
}

#[tokio::test]
async fn a_client_with_the_librarys_defaults_is_not_led_to_a_slow_curve() {
    let authority = TestAuthority::new(example());
    let (config, tls) = (&authority.config, authority.tls(NODE));
    let key = rcgen::KeyPair::from_pem(
        &fs::read_to_string(authority.keys.node_key(config.name(NODE))).unwrap(),
    );
    assert_eq!(key.unwrap().algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);

    #[expect(deprecated)]
    let defaults = ClientConfig::builder_with_provider(ring::default_provider().into());
    let client = tls13(defaults).with_root_certificates(authority.keys.roots().unwrap());
    let client = TlsConnector::from(Arc::new(client.with_no_client_auth()));
    let (near, far) = tokio::io::duplex(READ_BYTES);
    let name = dns_name(config.name(NODE), config.cluster_id).try_into().unwrap();
    let (near, _far) = tokio::join!(client.connect(name, near), tls.for_clients.accept(far));
    let group = near.unwrap().get_ref().1.negotiated_key_exchange_group().unwrap();
    assert_eq!(group.name(), rustls::NamedGroup::X25519);
}

/// Makes an authority as a company would.
fn make_with_openssl(keys: &KeyFolder, subject: &str, key: &str) {
    let mut openssl = std::process::Command::new("openssl");
    openssl.args("req -x509 -nodes -utf8 -keyout ca.key -out ca.pem -newkey".split(' '));
    let made = openssl.args(key.split(' ')).args(["-subj", subject]).current_dir(&keys.0).output();
    assert!(made.as_ref().is_ok_and(|it| it.status.success()), "{made:?}");
}

#[test]
fn a_companys_own_authority_signs_whatever_its_name_and_its_place_in_the_file() {
    let curve = "ec -pkeyopt ec_paramgen_curve:P-256";
    for (subject, key) in [
        ("/DC=com/DC=example/CN=CA", curve),
        ("/O=Börse/OU=IT/OU=Keys/CN=CA", "rsa:2048"),
        ("/O=Example/CN=CA+serialNumber=7", curve),
    ] {
        let TestAuthority { mut config, keys, _folder } = TestAuthority::new(example());
        let another = fs::read_to_string(keys.authority()).unwrap();
        make_with_openssl(&keys, subject, key);
        let own = fs::read_to_string(keys.authority()).unwrap();
        for authorities in [own.clone(), another.clone() + &own] {
            fs::write(keys.authority(), authorities).unwrap();
            certify_all(&keys, &mut config).unwrap();
            Tls::load(&keys, &config, NODE).unwrap();
        }
        fs::write(keys.authority(), another).unwrap();
        assert!(matches!(certify_all(&keys, &mut config), Err(KeyError::NoAuthorityFor(_))));
    }
}

/// Open: see journal/bugs/revoked-signer-still-signs.md. Clients check only this much, and no revocation changes `ca.pem`.
#[test]
#[should_panic(expected = "clients would believe it")]
fn a_signers_files_cannot_certify_a_key_that_the_cluster_does_not_list() {
    let authority = TestAuthority::new(example());
    let (forged, name) = (authority.impostor(NODE).identity.chain(), authority.config.name(NODE));
    let verdict = authority.tls(NODE).identity.check(&forged, name, clock::wall());
    assert!(verdict.is_err(), "clients would believe it");
}
