use std::os::unix::fs::PermissionsExt;

use super::node::host_and_port;
use super::*;

fn complaint(edit: impl FnOnce(&mut ClusterConfig)) -> ConfigError {
    let mut config = example();
    edit(&mut config);
    config.validate().unwrap_err()
}

#[test]
fn a_saved_configuration_is_private_and_loads_unchanged() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster.toml");
    let config = ClusterConfig { link_delay: Duration::from_millis(30), ..example() };
    config.save(&path).unwrap();
    assert_eq!(ClusterConfig::load(&path).unwrap(), config);
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0);
}

#[test]
fn a_configuration_gives_back_the_placement_that_it_was_made_from() {
    let address = |node: NodeId| NodeAddress::new("127.0.0.1", 7000 + node.0, 8000 + node.0);
    for (regions, layout) in [(1, Layout::Spread), (2, Layout::Homed), (5, Layout::Spread)] {
        let placement = Placement::even(11, regions, 7, layout).unwrap();
        let (config, _) = ClusterConfig::generate(&placement, layout, address).unwrap();
        assert_eq!(config.placement(), placement);
    }
}

#[test]
fn each_mistake_is_named() {
    use ConfigError::*;
    let spare = || NodeAddress::new("spare", 1, 2);
    assert!(matches!(complaint(|config| config.controllers = 0), Placement(_)));
    assert!(matches!(complaint(|config| config.nodes.truncate(2)), Placement(_)));
    assert!(matches!(complaint(|config| config.nodes[1].name = "../up".into()), Placement(_)));
    let reordered = complaint(|config| config.nodes.swap(1, 2));
    assert!(matches!(reordered, OutOfOrder(name) if name == "north-1"));
    assert!(matches!(complaint(|config| config.link_delay = Duration::MAX), LinkDelay));
    let shared =
        complaint(|config| config.nodes.iter_mut().for_each(|node| node.address = spare()));
    assert!(matches!(shared, SharedAddress(address) if address == "spare:1"));
}

#[test]
fn off_loopback_tls_is_on_unless_it_is_switched_off() {
    let address = |node: NodeId| NodeAddress::new("10.0.0.1", 7000 + node.0, 8000 + node.0);
    let mut config =
        ClusterConfig::generate(&example().placement(), Layout::Spread, address).unwrap().0;
    assert!(config.uses_tls() && !example().uses_tls());
    config.set_tls(None);
    assert!(matches!(config.validate(), Err(ConfigError::Unprotected(_))));
    config.set_tls(Some(false));
    config.validate().unwrap();
    assert!(matches!(complaint(|config| config.tls = Some(true)), ConfigError::Scheme(_)));
    assert!(example().check_host("0.0.0.0").is_err());
}

#[test]
fn addresses_need_a_host_and_a_port() {
    assert_eq!(host_and_port("north:7000"), Some(("north".into(), 7000)));
    assert_eq!(host_and_port("[::1]:7000"), Some(("::1".into(), 7000)));
    for text in ["", "north", ":7000", "north:0", "north:70000", "a@b:1", "north:7000/path"] {
        assert_eq!(host_and_port(text), None, "{text:?}");
    }
}

#[test]
fn a_mistyped_secret_is_located_but_not_quoted() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster.toml");
    let config = example();
    let secret = hex::encode(&config.secret);
    let text = toml::to_string(&config).unwrap().replace(&secret, &format!("{secret}0"));
    fs::write(&path, text).unwrap();
    let message = ClusterConfig::load(&path).unwrap_err().to_string();
    assert!(message.contains("line 2") && !message.contains(&secret), "{message}");
}
