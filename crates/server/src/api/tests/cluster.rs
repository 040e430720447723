//! What the API makes of the nodes' accounts of themselves. In the example cluster, controller 0 is
//! on nodes 3 to 5, which are east-2, west-2 and north-2.

use hopwire_balancer::DiskUse;
use hopwire_model::{Damage, GroupId, Layout, Part, Placement, Repair, ReplicaId};
use hopwire_protocol::ReplicaStatus;

use super::*;
use crate::api::operator::cluster::outages::OutageView;

fn replica(group: impl Into<GroupId>, leader: Option<u16>, term: u64) -> ReplicaStatus {
    ReplicaStatus {
        awaited_nodes: Vec::new(),
        seats_need: Vec::new(),
        group: group.into(),
        leader: leader.map(NodeId),
        consensus: hopwire_consensus::Status { term, ready: true, ..Default::default() },
        disk: Default::default(),
        archive: Default::default(),
        pending: 1,
        in_doubt: Vec::new(),
        letters: Default::default(),
        leases: 0,
        remembered: 0,
        deployment: Default::default(),
    }
}

fn holding(node: u16, replicas: impl IntoIterator<Item = ReplicaStatus>) -> Status {
    Status { replicas: replicas.into_iter().collect(), ..status_without_replicas(NodeId(node)) }
}

async fn get(path: &str, statuses: Vec<Status>) -> Value {
    ask(&format!("GET {path}"), &[TOKEN], "", Answer::Survey(statuses)).await.body
}

#[tokio::test]
async fn placement_names_the_leader_of_the_latest_term_and_none_where_nobody_leads() {
    let claim = |node, term| holding(node, [replica(ControllerId(0), Some(node), term)]);
    let follower = holding(6, [replica(ControllerId(1), Some(7), 1)]);
    let placement =
        get("/v1/placement", vec![claim(3, 7), claim(4, 8), claim(5, 6), follower]).await;
    let expected = json!({
        "id": 0,
        "leader": "west-2",
        "preferred_leader": "east-2",
        "replicas": ["east-2", "west-2", "north-2"],
        "parent": null,
        "range": {"first": "0000000000000000", "last": "7fffffffffffffff"},
    });
    assert_eq!(placement["controllers"][0], expected);
    assert_eq!(placement["controllers"][1]["leader"], Value::Null);
    assert_eq!(
        placement["directory"]["replicas"],
        json!(["east-1", "east-2", "west-1", "west-2", "north-1"])
    );
}

#[tokio::test]
async fn a_drain_is_answered_though_a_node_reports_a_controller_that_was_split_off_meanwhile() {
    let mut status = holding(3, []);
    let replica_bytes = vec![(ControllerId(0), 1), (ControllerId(2), 1)];
    status.load.disk = Some(DiskUse { replica_bytes, ..DiskUse::default() });
    let told = ask("PUT /v1/nodes/east-2/drain", &[TOKEN, SEEN], "", Answer::Survey(vec![status]));
    assert_eq!(told.await.body["code"], "unsafe");
}

#[tokio::test]
async fn the_cluster_lists_replicas_that_do_not_run_and_names_detours_and_awaited_peers() {
    let mut rejoining = replica(ControllerId(0), None, 1);
    rejoining.consensus.waiting_for = vec![ReplicaId::founding(NodeId(5))];
    let detoured = Status { detours: vec![(NodeId(4), NodeId(0))], ..holding(3, [rejoining]) };
    let cluster = get("/v1/cluster", vec![detoured, holding(4, [])]).await;
    let [east, west, north] = [3, 4, 5].map(|node| &cluster["nodes"][node]);
    assert_eq!(east["broken_links"], json!([{"to": "west-2", "through": "east-1"}]));
    // The directory's comes first, where there is one.
    let last = |node: &Value| node["replicas"].as_array().unwrap().last().unwrap().clone();
    assert_eq!(last(east)["waiting_for"], json!(["north-2"]));
    let state = |node: &Value| json!([node["up"], last(node)["running"]]);
    let states = json!([east, west, north].map(state));
    assert_eq!(states, json!([[true, true], [true, false], [false, false]]));
}

#[tokio::test]
async fn a_node_that_has_stepped_aside_says_so_in_its_answers_and_in_the_clusters_status() {
    use hopwire_model::{Impairment, Service, ServiceState};
    let mut node = TestNode::new(Answer::Survey(vec![holding(3, [])]));
    let told = node.ask("GET /v1/cluster", &[TOKEN], "").await;
    assert_eq!(told.headers.get("hopwire-share"), None);
    assert_eq!(told.body["nodes"][3].get("service"), None);

    let (state, cause) = (ServiceState::FollowerOnly, Some(Impairment::Cores));
    node.service = Service { state, share: 40, cause };
    let told = node.ask("GET /v1/cluster", &[TOKEN], "").await;
    assert_eq!(told.headers["hopwire-share"], "40");
    let shown = json!({"state": "follower_only", "share": 40, "cause": "cores"});
    assert_eq!(told.body["nodes"][3]["service"], shown);
    assert_eq!(told.body["nodes"][4].get("service"), None, "it is down");
}

#[test]
fn a_thousand_replicas_add_series_only_for_their_problems_and_only_so_many() {
    let render = |controllers, leaderless: u16| {
        let placement = Placement::even(3, 3, controllers, Layout::Spread).unwrap();
        let leader = |group: GroupId| group.controller().is_none_or(|id| id.0 >= leaderless);
        let replicas = placement.groups().map(|it| replica(it, leader(it).then_some(0), 1));
        Metrics::default().render(&holding(0, replicas), &placement)
    };
    let series = |text: &str| text.lines().filter(|line| !line.starts_with('#')).count();
    let (few, many) = (render(1, 0), render(999, 0));
    assert_eq!(series(&many), series(&few));
    assert!(many.contains("\nhopwire_pending_votes 1000\n"), "{many}");
    assert!(
        render(999, 1).contains("hopwire_replica_problem{group=\"0\",problem=\"leaderless\"} 1")
    );
    assert_eq!(series(&render(999, 999)), series(&few) + 64);
}

#[test]
fn a_send_is_counted_in_the_first_bucket_that_holds_it() {
    let (metrics, answer) = (Metrics::default(), Answer::Failed(Failure::Unknown));
    for took in [Duration::from_micros(400), Duration::from_secs(60)] {
        metrics.count_send(&answer, took);
    }
    let text = metrics.render(&holding(0, []), &example().placement());
    for line in ["bucket{le=\"0.0005\"} 1", "bucket{le=\"+Inf\"} 2", "count 2", "sum 60.0004"] {
        assert!(text.contains(&format!("hopwire_send_seconds_{line}\n")), "{line} in {text}");
    }
}

#[test]
fn a_copy_that_was_set_aside_is_needed_until_three_sound_replicas_are_as_far() {
    let group = GroupId::Directory;
    let copy = hopwire_machine::data_dir::SetAside { path: Default::default(), group, index: 7 };
    let is_superseded_after = |spoil: fn(&mut ReplicaStatus)| {
        let mut replicas = [(); 3].map(|()| replica(group, Some(0), 1));
        replicas.iter_mut().for_each(|it| it.consensus.applied = copy.index);
        spoil(&mut replicas[2]);
        copy.is_superseded(&Vec::from_iter(
            (0..).zip(replicas).map(|(node, it)| holding(node, [it])),
        ))
    };
    assert!(is_superseded_after(|_| {}));
    assert!(!is_superseded_after(|it| it.consensus.applied -= 1));
    assert!(!is_superseded_after(|it| it.consensus.ready = false));
    assert!(!is_superseded_after(|it| {
        let damage = Damage { part: Part::Other, what: "a hole".into() };
        it.disk.repairs.push(Repair { damage, wanted: Vec::new(), is_stuck: false });
    }));
}

#[test]
fn a_transfer_that_was_abandoned_is_not_kept_for_want_of_a_third_replica() {
    let group = GroupId::Directory;
    let copy = hopwire_machine::data_dir::SetAside { path: Default::default(), group, index: 0 };
    let statuses = [0, 1].map(|node| holding(node, [replica(group, Some(0), 1)]));
    assert!(copy.is_superseded(&statuses) && !copy.is_superseded(&statuses[..1]));
}

#[tokio::test]
async fn a_controller_mends_itself_only_with_a_replica_that_has_all_and_a_node_that_has_room() {
    for (has_all, has_room) in [(true, true), (true, false), (false, true)] {
        let mut survivor = replica(ControllerId(0), None, 1);
        survivor.consensus.last.index = 9;
        survivor.consensus.refusal =
            (!has_all).then_some(hopwire_consensus::Refusal::BelowLandmark);
        let mut statuses = Vec::from_iter((0..4).map(|node| {
            let mut status = holding(node, [replica(GroupId::Directory, Some(0), 1)]);
            status.replicas[0].consensus.last.index = 9;
            (status.load.cannot_store, status.findings) = (!has_room, Some(Default::default()));
            status
        }));
        statuses[3].replicas.push(survivor);
        let outage = &get("/v1/cluster", statuses).await["outages"][0];
        let said = json!([outage["controller"], outage["has_survivor"], outage["mends_itself"]]);
        assert_eq!(said, json!([0, has_all, has_all && has_room]));
    }
}

#[tokio::test]
async fn a_directory_that_has_a_leader_is_stopped_while_three_seats_need_nodes_that_are_down() {
    for (seats_need, expected) in
        [([0, 1, 2, 4, 5], None), ([0, 1, 4, 4, 5], Some(json!(["west-2", "north-2"])))]
    {
        let mut directory = replica(GroupId::Directory, Some(0), 1);
        (directory.consensus.last.index, directory.seats_need) = (9, seats_need.map(NodeId).into());
        let statuses = Vec::from_iter((0..4).map(|node| holding(node, [directory.clone()])));
        let cluster = get("/v1/cluster", statuses).await;
        let outage =
            cluster["outages"].as_array().unwrap().iter().find(|it| it["controller"].is_null());
        assert_eq!(outage.map(|it| it["needs"].clone()), expected);
        assert!(
            outage.is_none_or(|it| it["waiting"][0] == "east-1"),
            "no node is named for --gone"
        );
    }
}

/// The directory's replicas on the nodes that are `up`, of the members 0 to 4.
fn directory_on(up: &[u16], voters: &[u16], seats_need: [u16; 5]) -> Vec<Status> {
    let set = |nodes: &[u16]| nodes.iter().map(|&it| ReplicaId::founding(NodeId(it))).collect();
    let mut directory = replica(GroupId::Directory, Some(0), 1);
    directory.consensus.configuration.members = set(&[0, 1, 2, 3, 4]);
    directory.consensus.configuration.voters = set(voters);
    (directory.consensus.last.index, directory.seats_need) = (9, seats_need.map(NodeId).into());
    up.iter().map(|&node| holding(node, [directory.clone()])).collect()
}

/// Why it is refused, or nothing.
async fn objection_to_revoking(node: u16, statuses: Vec<Status>) -> String {
    let api = TestNode::new(Answer::Survey(statuses)).start();
    let checked =
        crate::api::operator::revoking::check(&api, &api.node.catalog(), NodeId(node)).await;
    checked.err().map(|problem| json!(problem).to_string()).unwrap_or_default()
}

#[tokio::test]
async fn a_machine_is_not_revoked_while_the_directorys_quorum_or_time_needs_it() {
    let all = &[0, 1, 2, 3, 4][..];
    for (up, voters, seats, expected) in [
        (all, all, [0, 1, 2, 3, 4], ""),
        (&[0, 2, 3], all, [0, 2, 2, 3, 3], "lose its majority"),
        (&[0, 2, 3], &[0, 2, 3], [0, 1, 2, 3, 4], "time would stop"),
        (&[0, 2, 3], &[0, 2, 3], [0, 0, 2, 3, 3], ""),
        (&[2, 3], &[0, 2, 3], [0, 1, 2, 3, 4], ""),
    ] {
        let why = objection_to_revoking(0, directory_on(up, voters, seats)).await;
        assert!(why.contains(expected) && why.is_empty() == expected.is_empty(), "{up:?}: {why}");
    }
}

#[tokio::test]
async fn nor_while_it_runs_a_controllers_only_current_replica() {
    for (reached, is_refused) in [
        (&[(5, 9)][..], true),
        (&[(5, 9), (4, 8)], true),
        (&[(5, 9), (4, 9)], false),
        (&[(5, 999), (4, 9), (3, 8)], false),
        (&[], false),
    ] {
        let statuses = reached.iter().map(|&(node, index)| {
            let mut replica = replica(ControllerId(0), Some(5), 1);
            (replica.consensus.last.index, replica.consensus.committed) = (index, index);
            holding(node, [replica])
        });
        let why = objection_to_revoking(5, statuses.collect()).await;
        assert_eq!(why.contains("only current replica"), is_refused, "{reached:?}: {why}");
    }
}

#[test]
fn a_revoked_voter_is_no_outage_by_itself_and_gone_is_not_advised_in_place_of_its_stand_in() {
    let map = example().placement();
    let outage = |statuses: &[Status]| {
        let all = json!(OutageView::all(&map, &[NodeId(0)], statuses));
        all.as_array().unwrap().iter().find(|it| it["controller"].is_null()).cloned()
    };
    assert_eq!(outage(&directory_on(&[2, 3], &[0, 2, 3], [0, 2, 2, 3, 3])), None);

    let mut alone = directory_on(&[2], &[0, 2], [0, 0, 1, 2, 2]);
    alone[0].replicas[0].consensus.configuration.members =
        (0..3).map(NodeId).map(ReplicaId::founding).collect();
    alone[0].replicas[0].seats_need.clear();
    let outage = outage(&alone).unwrap();
    assert_eq!(json!([outage["needs"], outage["waiting"]]), json!([["east-1", "west-1"], []]));
}

#[tokio::test]
async fn the_directory_is_told_which_order_it_has_carried_out_but_not_on_the_leavers_word() {
    for (leader, expected) in [(1, Some(7)), (0, None)] {
        let mut statuses = directory_on(&[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4], [0, 1, 2, 3, 4]);
        statuses[leader].replicas[0].consensus.reached = Some(7);
        let api = TestNode::new(Answer::Survey(statuses)).start();
        let checked =
            crate::api::operator::revoking::check(&api, &api.node.catalog(), NodeId(0)).await;
        assert_eq!(checked.ok(), Some(expected));
    }
}

#[tokio::test]
async fn the_directory_is_told_of_no_order_while_time_needs_a_silent_leaver() {
    for (seats_need, expected) in [([0, 1, 2, 3, 4], None), ([0, 2, 2, 3, 3], Some(7))] {
        let mut statuses = directory_on(&[2, 3], &[0, 2, 3], seats_need);
        statuses[0].replicas[0].consensus.reached = Some(7);
        let api = TestNode::new(Answer::Survey(statuses)).start();
        let checked =
            crate::api::operator::revoking::check(&api, &api.node.catalog(), NodeId(0)).await;
        assert_eq!(checked.ok(), Some(expected));
    }
}

#[tokio::test]
async fn a_replica_that_is_catching_up_after_a_restart_stands_in_for_no_revoked_one() {
    let of_controller = [(5, 9, true), (4, 2, true), (3, 0, false)].map(|(node, index, ready)| {
        let mut replica = replica(ControllerId(0), Some(5), 1);
        (replica.consensus.last.index, replica.consensus.committed) = (index, index);
        replica.consensus.ready = ready;
        holding(node, [replica])
    });
    let why = objection_to_revoking(5, of_controller.into()).await;
    assert!(why.contains("only current replica"), "{why}");

    let mut of_directory = directory_on(&[0, 2, 3], &[0, 2, 3], [0, 0, 2, 3, 3]);
    of_directory[2].replicas[0].consensus.ready = false;
    let why = objection_to_revoking(0, of_directory).await;
    assert!(why.contains("lose its majority"), "{why}");
}
