//! The directory has accepted a loss of changes under which transactions were committed.

use hopwire_check::probe::{MODULE, NEXT_MODULE};
use hopwire_controller::{Answer, Request};
use hopwire_directory::{Catalog, Command, Credential, QuotaSettings};
use hopwire_model::{Digest, NodeId, Time};
use hopwire_sim::Disk;
use hopwire_sim::world::{Cut, Death, FOUNDER, World};

use crate::stage::*;

/// A replica of the last controller.
const KEEPER: NodeId = NodeId(11);

struct Scene {
    world: World,
    cells: [String; 3],
    backup: [Disk; 3],
}

impl Scene {
    /// Since the backup there has been a deployment, a commit under it, a revocation and a quota.
    fn new() -> Self {
        let mut world = stage();
        let cells = open_cells(&mut world);
        world.record_token(GATEWAY, 0, false);
        world.run_for(ms(1_000));
        let backup = NodeId::DIRECTORY.map(|node| world.copy_disk(node));
        world.deploy(NEXT_MODULE);
        // Not by `record_token`, for the world would demand it even where every copy is lost.
        let token = world.catalog(GATEWAY).unwrap().credentials().next().unwrap().clone();
        let revocation = Command::Curtail(Credential { revoked: true, ..token });
        world.ask(GATEWAY, Request::Command(revocation, FOUNDER));
        let mut scene = Self { world, cells, backup };
        scene.limit_connections(7);
        settled(scene.send("before"));
        scene.world.run_for(ms(1_000));
        scene
    }

    fn limit_connections(&mut self, to: u64) {
        let settings = QuotaSettings { connections: Some(to), ..QuotaSettings::default() };
        let command = Command::SetQuotas { member: None, settings };
        let answer = self.world.ask(GATEWAY, Request::Command(command, FOUNDER));
        assert!(matches!(answer, Answer::Directory(Ok(()))), "{answer:?}");
    }

    fn send(&mut self, key: &str) -> Answer {
        self.world.ask(GATEWAY, append(&self.cells.each_ref(), key))
    }

    /// Every node stops, and only some still have their copies of the catalog.
    fn restore(&mut self, keeps_copy: impl Fn(NodeId) -> bool) {
        let world = &mut self.world;
        let nodes = Vec::from_iter(world.topology().nodes());
        nodes.iter().for_each(|&node| world.crash(node, Death::PowerCut, FOR_GOOD));
        world.run_for(ms(1_000));
        for (node, disk) in NodeId::DIRECTORY.into_iter().zip(self.backup.clone()) {
            world.put_disk(node, disk);
            world.accept_loss(node);
        }
        for node in nodes.into_iter().filter(|&node| !keeps_copy(node)) {
            world.put_disk(node, Disk { catalog: None, ..world.copy_disk(node) });
        }
    }

    fn start(&mut self) {
        self.world.topology().nodes().for_each(|node| self.world.start_now(node));
        self.world.run_for(ms(15_000));
    }

    #[track_caller]
    fn assert_is_run_by(&mut self, key: &str, module: &[u8]) {
        let answer = self.send(key);
        let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
        assert!(receipt.record.program == Digest::of(module), "another version ran it");
    }

    #[track_caller]
    fn assert_is_withheld(&mut self, key: &str) {
        let answer = self.send(key);
        assert!(format!("{answer:?}").contains("ProgramLost"), "{answer:?}");
    }

    #[track_caller]
    fn assert_everywhere(&self, holds: impl Fn(&Catalog) -> bool) {
        assert!(self.world.topology().nodes().all(|node| holds(self.world.catalog(node).unwrap())));
    }
}

fn has_the_revocation(catalog: &Catalog) -> bool {
    catalog.credential(&Digest::of(&0_u32.to_le_bytes())).is_some_and(|token| token.revoked)
}

#[test]
fn what_the_directory_has_lost_is_salvaged_from_any_one_copy() {
    let mut scene = Scene::new();
    scene.restore(|node| node == KEEPER);
    scene.start();
    scene.assert_is_run_by("after", NEXT_MODULE);
    scene.assert_is_run_by("before", NEXT_MODULE);
    scene.assert_everywhere(has_the_revocation);
    scene.assert_everywhere(|catalog| catalog.default_quotas().connections == 7);
    scene.assert_everywhere(|catalog| catalog.program(Digest::of(MODULE)).is_some());
}

#[test]
fn a_program_is_withheld_until_it_is_deployed_again_if_no_copy_has_a_lost_deployment() {
    let mut scene = Scene::new();
    scene.restore(|_| false);
    scene.start();
    ["before", "after"].into_iter().for_each(|key| scene.assert_is_withheld(key));
    scene.world.deploy(NEXT_MODULE);
    ["before", "after"].into_iter().for_each(|key| scene.assert_is_run_by(key, NEXT_MODULE));
    assert_eq!(history(&mut scene.world, &scene.cells[0]), ["open", "before", "after"]);
}

#[test]
fn a_resend_is_not_misjudged_while_the_version_that_ran_it_is_lost() {
    let mut scene = Scene::new();
    scene.restore(|_| false);
    scene.start();
    scene.world.deploy(MODULE);
    scene.assert_is_run_by("after", MODULE);
    scene.assert_is_withheld("before");
}

#[test]
fn a_copy_that_comes_late_gives_back_what_was_lost_and_undoes_nothing() {
    let mut scene = Scene::new();
    let copy = scene.world.catalog(KEEPER).cloned();
    scene.restore(|_| false);
    scene.start();
    scene.assert_is_withheld("after");
    scene.limit_connections(9);
    scene.world.crash(KEEPER, Death::PowerCut, FOR_GOOD);
    scene.world.put_disk(KEEPER, Disk { catalog: copy, ..scene.world.copy_disk(KEEPER) });
    scene.start();
    scene.assert_is_run_by("after", NEXT_MODULE);
    scene.assert_everywhere(has_the_revocation);
    scene.assert_everywhere(|catalog| catalog.default_quotas().connections == 9);
}

#[test]
fn a_copy_that_comes_late_does_not_revive_a_token_whose_issue_and_revocation_are_lost() {
    let mut scene = Scene::new();
    let known = scene.world.catalog(GATEWAY).unwrap().credentials().next().unwrap().clone();
    let [issued, founding] = [(b"i", Time(1)), (b"f", Time(0))].map(|(token, issued)| Credential {
        hash: Digest::of(token),
        issued,
        expires: Time::MAX,
        revoked: false,
        ..known.clone()
    });
    let issue = Command::Record(vec![issued.clone(), founding.clone()]);
    scene.world.ask(GATEWAY, Request::Command(issue, FOUNDER));
    scene.world.run_for(ms(1_000));
    let copy = scene.world.catalog(KEEPER).cloned();
    let revoked = Credential { revoked: true, ..issued.clone() };
    scene.world.ask(GATEWAY, Request::Command(Command::Curtail(revoked.clone()), FOUNDER));
    scene.restore(|_| false);
    scene.start();
    scene.assert_everywhere(|catalog| catalog.credential(&issued.hash).is_none());
    scene.world.crash(KEEPER, Death::PowerCut, FOR_GOOD);
    scene.world.put_disk(KEEPER, Disk { catalog: copy, ..scene.world.copy_disk(KEEPER) });
    scene.start();
    scene.assert_everywhere(|catalog| catalog.credential(&issued.hash) == Some(&revoked));
    scene.assert_everywhere(|catalog| catalog.credential(&founding.hash) == Some(&founding));
}

#[test]
fn no_time_is_told_until_the_copies_have_been_salvaged() {
    let mut scene = Scene::new();
    // Two fill a parcel, so that the salvage outlasts the witnesses' start.
    for number in 0..40 {
        scene.world.deploy(padded(number));
    }
    scene.world.run_for(ms(2_000));
    scene.restore(|node| node.controller() == KEEPER.controller());
    scene.world.topology().nodes().for_each(|node| scene.world.start_now(node));
    let is_ready = |world: &World| world.status(GATEWAY).is_some_and(|status| status.ready);
    let became_ready = (0..3_000).any(|_| {
        scene.world.run_for(ms(20));
        is_ready(&scene.world)
    });
    assert!(became_ready);
    scene.assert_is_run_by("after", &padded(39));
}

#[test]
fn the_override_excuses_no_node_that_is_still_giving_back_its_copy() {
    let mut scene = Scene::new();
    let known = scene.world.catalog(GATEWAY).unwrap().credentials().next().unwrap().clone();
    let token = |number: u32| Credential {
        hash: Digest::of(&number.to_be_bytes()),
        issued: Time(1),
        expires: Time::MAX,
        revoked: false,
        ..known.clone()
    };
    // They take several parcels.
    let issue = Command::Record((1..=35_000).map(token).collect());
    let answer = scene.world.ask(GATEWAY, Request::Command(issue, FOUNDER));
    assert!(matches!(answer, Answer::Directory(Ok(()))), "{answer:?}");
    scene.world.run_for(ms(2_000));
    scene.backup = Default::default();
    scene.restore(|node| node.controller().is_some());
    NodeId::DIRECTORY.into_iter().for_each(|node| scene.world.start_with_override(node));
    scene.start();
    let good = |catalog: &Catalog| catalog.credentials().filter(|it| !it.revoked).count();
    assert_eq!(good(scene.world.catalog(GATEWAY).unwrap()), 35_000, "tokens were revoked");
    scene.assert_is_run_by("after", NEXT_MODULE);
}

#[test]
fn a_node_that_talks_and_does_not_hear_does_not_defeat_the_override() {
    let mut scene = Scene::new();
    scene.restore(|_| true);
    let world = &mut scene.world;
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.cut(&NodeId::DIRECTORY, &[KEEPER], cut);
    NodeId::DIRECTORY.into_iter().for_each(|node| world.start_with_override(node));
    world.start_now(KEEPER);
    world.run_for(ms(30_000));
    assert!(world.status(GATEWAY).unwrap().ready);
}

/// The next module, with a custom section of half a MiB.
fn padded(number: u8) -> Vec<u8> {
    [NEXT_MODULE, &[0, 0x80, 0x80, 0x20, 1, b'x'], &vec![number; (1 << 19) - 2]].concat()
}

/// The controllers have committed under a renewal that is lost too, and is above the next one.
#[test]
fn versions_that_only_the_controllers_remember_are_not_used_again() {
    let mut scene = Scene::new();
    scene.restore(|_| true);
    NodeId::DIRECTORY.into_iter().for_each(|node| scene.world.accept_loss(node));
    scene.start();
    settled(scene.send("between"));
    let lost = scene.world.catalog(GATEWAY).unwrap().version();
    scene.restore(|_| false);
    scene.start();
    scene.assert_everywhere(|catalog| catalog.version() > lost);
    scene.assert_is_withheld("after");
    scene.world.deploy(NEXT_MODULE);
    scene.assert_is_run_by("after", NEXT_MODULE);
}
