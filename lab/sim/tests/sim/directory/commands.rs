//! Commands and refreshes, from one node to another.

use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use hopwire_directory::{Address, Command, Credential, DirectoryError, REQUEST_TIMEOUT, Rejection};
use hopwire_model::{Caller, Digest, Role};
use hopwire_node::Request;
use hopwire_protocol::Answer;

use super::faults::{Nemesis, mend, rough_cluster};
use super::*;

const TALLYHALL: &[u8] = include_bytes!("../../../../../programs/tallyhall/tallyhall.wasm");
const MOVED: NodeId = NodeId(5);

fn running_cluster() -> Cluster {
    let mut cluster = Cluster::new(0, ms(30));
    cluster.run_until(seconds(5), Cluster::tells_time);
    cluster
}

/// Gives a command, or refreshes, and runs the cluster until that is answered.
pub fn ask(
    cluster: &mut Cluster,
    node: NodeId,
    command: Option<Command>,
) -> Result<(), DirectoryError> {
    ask_as("founder", cluster, node, command)
}

fn ask_as(
    token: &str,
    cluster: &mut Cluster,
    node: NodeId,
    command: Option<Command>,
) -> Result<(), DirectoryError> {
    let token = Digest::of(token.as_bytes());
    let request = command.map_or(Request::Refresh, |command| Request::Command(command, token));
    let deadline = cluster.now() + REQUEST_TIMEOUT + ms(10);
    let Answer::Directory(result) = cluster.ask(node, request) else { panic!("a strange answer") };
    assert!(cluster.now() <= deadline, "seed {}: it was answered late", cluster.seed);
    result
}

fn relocate(node: NodeId, host: u64) -> Option<Command> {
    let address = Address { peer: host.to_string(), url: format!("http://{host}") };
    Some(Command::Relocate { node, address, how: hopwire_directory::Move::Unvouched })
}

fn host_seen_by(cluster: &Cluster, node: NodeId) -> u64 {
    let catalog = cluster.catalog(node).unwrap();
    let address = catalog.address(MOVED);
    address.map_or(0, |address| address.peer.parse().unwrap())
}

/// A controller's node that is running and not paused.
fn any_awake(cluster: &mut Cluster) -> NodeId {
    let node = NodeId(cluster.random.random_range(3..NODES));
    if cluster.running().all(|it| it != node) || cluster.is_paused(node) {
        cluster.restart([node]);
    }
    node
}

#[test]
fn under_faults_a_refresh_shows_the_last_acknowledged_command_and_none_is_undone() {
    let acknowledgments = AtomicU64::new(0);
    for_each_seed(|seed| {
        let mut cluster = rough_cluster(seed);
        let mut nemesis = Nemesis::new(&mut cluster);
        let mut acknowledged = 0;
        for host in 1..=40 {
            nemesis.strike(&mut cluster);
            let (writer, reader) = (any_awake(&mut cluster), any_awake(&mut cluster));
            if ask(&mut cluster, writer, relocate(MOVED, host)).is_ok() {
                assert!(host_seen_by(&cluster, writer) >= host, "seed {seed}");
                acknowledged = host;
                acknowledgments.fetch_add(1, Ordering::Relaxed);
            }
            if ask(&mut cluster, reader, None).is_ok() {
                assert!(host_seen_by(&cluster, reader) >= acknowledged, "seed {seed}");
            }
        }
        mend(&mut cluster);
        cluster.set_weather(cluster.network.weather.jitter, 0.0);
        cluster.run_for(seconds(30));
        assert_eq!(ask(&mut cluster, NodeId(3), None), Ok(()), "seed {seed}");
        let last = host_seen_by(&cluster, NodeId(3));
        assert!(last >= acknowledged, "seed {seed}");
        assert!(everyone().all(|node| host_seen_by(&cluster, node) == last));
    });
    assert!(
        acknowledgments.into_inner() > 10 * seeds().end,
        "too few commands got through to show much"
    );
}

#[test]
fn a_node_that_finds_no_replica_of_the_directory_borrows_a_catalog_but_does_not_trust_it() {
    let (mut cluster, away) = (running_cluster(), NodeId(7));
    cluster.kill(away);
    assert_eq!(ask(&mut cluster, NodeId(4), relocate(MOVED, 1)), Ok(()));
    WITNESSES.into_iter().for_each(|node| cluster.kill(node));
    cluster.restart([away]);
    cluster.run_until(seconds(10), |cluster| host_seen_by(cluster, away) == 1);
    assert!(ask(&mut cluster, away, None).is_err());
}

#[test]
fn a_deployed_program_reaches_every_node_even_one_that_starts_later() {
    let module = Bytes::from_static(TALLYHALL);
    let mut cluster = running_cluster();
    cluster.kill(NodeId(7));
    assert_eq!(
        ask(&mut cluster, NodeId(4), Some(hopwire_sim::deployment_of(module.clone()))),
        Ok(())
    );
    assert_eq!(
        ask(&mut cluster, NodeId(5), Some(hopwire_sim::deployment_of(module.clone()))),
        Ok(())
    );
    cluster.restart([NodeId(7)]);
    cluster.run_for(seconds(1));
    for catalog in everyone().map(|node| cluster.catalog(node).unwrap()) {
        assert_eq!(catalog.program_for("account").unwrap().hash, Digest::of(&module));
        // The second changed no program, and only shut out older commands.
        assert_eq!((catalog.last_deployment().0, catalog.version().0), (1, 2));
    }
}

#[test]
fn a_bad_command_is_rejected_and_a_lost_majority_is_unavailable() {
    let mut cluster = running_cluster();
    let never_deployed = Command::RollBack { to: Digest::of(b"junk"), past_tallies: false };
    let junk = ask(&mut cluster, NodeId(3), Some(never_deployed));
    assert!(matches!(junk, Err(DirectoryError::Rejected(Rejection::InvalidModule(_)))));
    let stranger = NodeId(99);
    assert_eq!(
        ask(&mut cluster, NodeId(3), relocate(stranger, 1)),
        Err(Rejection::NoSuchNode.into())
    );
    cluster.kill(NodeId(0));
    assert_eq!(
        ask(&mut cluster, NodeId(3), relocate(MOVED, 1)),
        Ok(()),
        "an election is outlasted"
    );
    cluster.kill(NodeId(1));
    assert_eq!(ask(&mut cluster, NodeId(3), relocate(MOVED, 2)), Err(DirectoryError::Unavailable));
    assert_eq!(ask(&mut cluster, NodeId(3), None), Err(DirectoryError::Unavailable));
}

#[test]
fn the_directory_refuses_a_token_that_has_ended_whatever_the_asking_node_believes() {
    let mut cluster = running_cluster();
    let expires = cluster.highest_passed() + seconds(5);
    let record = |name: &str, revoked| {
        let caller = Caller { role: Role::Operator, name: name.into() };
        let hash = Digest::of(name.as_bytes());
        Some(Command::Record(vec![Credential {
            hash,
            caller,
            issued: Time(1),
            expires,
            revoked,
            attributes: None,
        }]))
    };
    let refused = Err(Rejection::Unauthorized.into());
    assert_eq!(ask(&mut cluster, NodeId(3), record("sacked", true)), Ok(()));
    assert_eq!(ask_as("sacked", &mut cluster, NodeId(8), record("heir", false)), refused);
    assert_eq!(ask(&mut cluster, NodeId(3), record("temporary", false)), Ok(()));
    assert_eq!(ask_as("temporary", &mut cluster, NodeId(8), relocate(MOVED, 1)), Ok(()));
    cluster.run_for(seconds(6));
    assert_eq!(ask_as("temporary", &mut cluster, NodeId(8), relocate(MOVED, 2)), refused);
    assert_eq!(host_seen_by(&cluster, NodeId(8)), 1);
    assert_eq!(cluster.catalog(NodeId(8)).unwrap().credentials().count(), 2);
}

#[test]
fn a_node_that_returns_is_not_current_until_it_has_what_it_missed() {
    for seed in 0..24 {
        let mut cluster = Cluster::new(seed, ms(30));
        cluster.run_for(seconds(5));
        let (absent, back_at) = (NodeId(8), cluster.now() + seconds(10));
        cluster.pause(absent, seconds(10));
        assert_eq!(ask(&mut cluster, NodeId(3), relocate(MOVED, 1)), Ok(()));
        cluster.run_for(back_at - cluster.now());
        // Its fetches take as long as its polls.
        cluster.cut_for_good(&[absent], WITNESSES[2]);
        if seed % 2 == 0 {
            cluster.restart([NodeId(8)]);
        }
        cluster.run_until(seconds(2), |cluster| cluster.has_current_catalog(absent));
        assert_eq!(host_seen_by(&cluster, NodeId(8)), 1, "seed {seed}");
    }
}
