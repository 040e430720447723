use hopwire_model::encoding::decode;
use hopwire_model::schema::Schema;
use hopwire_model::{ControllerId, GroupId, Moment, NodeId, Reason, Standing, Step};

use super::*;
use crate::command::Change;
use crate::credentials::tests::{child, credential, scoped};
use crate::message::{Order, RequestId};
use crate::mirror::{Mirror, Parcel};
use crate::state::{Entry, Origin, State};
use crate::{
    Address, Catalog, Credential, MachineChange, Move, Program, PublicKey, QuotaSettings, Switch,
};

fn founder() -> Digest {
    Digest::of(b"sesame")
}

/// Through the directory's log, as a request that has never been made before.
fn give(state: &mut State, token: Digest, command: Change) {
    let origin = Origin { subscriber: NodeId(4), taken_by: NodeId(0) };
    let change = Some(Order { command, token, seen: state.catalog.version() });
    state.apply(Entry::Request { origin, id: RequestId(rand::random()), change }, None);
}

fn lines(catalog: &Catalog) -> Vec<String> {
    let line = |LoggedChange { by, action, what, tokens, .. }: &LoggedChange| {
        let names = String::from_iter(tokens.iter().map(|it| format!(" [{}]", it.name)));
        format!("{} {action}: {what}{names}", by.as_ref().map_or("-", |by| &by.name))
    };
    catalog.changes_after(0).map(line).collect()
}

fn switch(is_on: bool) -> Change {
    Change::SetSwitch { switch: Switch::Leases, is_on }
}

/// One of each command, with who gives it.
fn every_command(catalog: &Catalog) -> Vec<(Digest, Change)> {
    let program = |fill: u8| Program {
        hash: Digest([fill; 32]),
        schema: Schema { name: "bank".into(), kinds: Vec::new() },
        module: Default::default(),
    };
    let address = |host: &str| Address { peer: format!("{host}:1"), url: format!("{host}:2") };
    let key = |fill: u8| PublicKey(vec![fill].into());
    let forever = |token| Credential { expires: Time::MAX, ..token };
    let (parent, invitation) = (forever(scoped("acme", "read,tokens")), Digest([7; 32]));
    let (group, nodes) = (GroupId::from(ControllerId(1)), vec![NodeId(0), NodeId(2), NodeId(4)]);
    let settings = QuotaSettings { connections: Some(9), ..QuotaSettings::default() };
    let standing =
        |standing, keeps_layout| Change::SetStanding { node: NodeId(5), standing, keeps_layout };
    let by_founder = [
        Change::Curtail(Credential::founding(founder())),
        Change::Deploy(program(1)),
        Change::Deploy(program(2)),
        Change::RollBack { to: Digest([1; 32]), past_tallies: true },
        Change::Relocate { node: NodeId(4), address: address("h\u{e9}\n"), how: Move::Unvouched },
        Change::SetQuotas { member: Some("acme".into()), settings },
        Change::AllowLeap(Time(1_000_000_000)),
        Change::Place(Step::Order {
            group,
            after: 1,
            leader: nodes[0],
            nodes,
            reason: Reason::Load,
        }),
        Change::Place(catalog.placement().split_step(ControllerId(0), None)),
        standing(Standing::Draining, true),
        standing(Standing::Draining, false),
        standing(Standing::Active, false),
        switch(false),
        Change::SetClosed(true),
        Change::SetClosed(false),
        Change::Machine(MachineChange::Invite {
            hash: invitation,
            issuer: founder(),
            issued: Time(1),
            expires: Time(2_000_000_000),
        }),
        Change::Record(vec![credential("bolt"), credential("core")]),
        Change::Record(vec![parent.clone()]),
    ];
    let (claim, name, region) = (Digest([8; 32]), "new".into(), "west".into());
    let enrol = MachineChange::Enrol {
        invitation,
        claim,
        name,
        region,
        address: address("n"),
        key: key(1),
    };
    let (node, survey) = (NodeId(6), Default::default());
    let replace = MachineChange::Replace { node, address: address("r"), key: key(2), survey };
    let by_others = [
        (invitation, Change::Machine(enrol)),
        (founder(), Change::Machine(replace)),
        (Digest::default(), Change::Machine(MachineChange::Revoke { node: NodeId(5) })),
        (parent.hash, Change::Record(vec![child(&parent, 1)])),
        (founder(), Change::Curtail(Credential { expires: Time(3_000_000_000), ..parent.clone() })),
        (founder(), Change::Curtail(Credential { revoked: true, ..parent })),
    ];
    by_founder.into_iter().map(|change| (founder(), change)).chain(by_others).collect()
}

/// Replicas of two builds apply one log, so a change of wording would give them different chains.
#[test]
fn each_command_is_logged_in_the_words_that_were_released() {
    let mut state = State::new(Catalog::example());
    for (token, change) in every_command(&state.catalog) {
        give(&mut state, token, change);
    }
    assert_eq!(lines(&state.catalog).join("\n") + "\n", include_str!("released.txt"));
    let all = Vec::from_iter(state.catalog.changes_after(0));
    assert!(all.windows(2).all(|pair| pair[1].follows(pair[0])));
    assert_eq!(
        all[all.len() - 1].hash().to_string(),
        "15bc7e1e98cd8cd2e57911c2dd522ad407b6a3eb51ede519532f3a6a3ecc304d"
    );
    assert_eq!(decode::<State>(&encode(&state)).unwrap().catalog, state.catalog);
}

#[test]
fn a_command_that_is_repeated_or_rejected_adds_no_entry() {
    let mut state = State::new(Catalog::example());
    for (token, change) in every_command(&state.catalog) {
        give(&mut state, token, change.clone());
        let before = lines(&state.catalog);
        give(&mut state, token, change);
        assert_eq!(lines(&state.catalog), before);
    }
    let before = lines(&state.catalog);
    let revoked = scoped("acme", "read,tokens").hash;
    give(&mut state, revoked, switch(true));
    let standing = Standing::Draining;
    let no_node = Change::SetStanding { node: NodeId(99), standing, keeps_layout: true };
    give(&mut state, founder(), no_node);
    assert_eq!(lines(&state.catalog), before);
}

#[test]
fn the_balancers_steps_are_left_out() {
    let mut state = State::new(Catalog::example());
    let split = state.catalog.placement().split_step(ControllerId(0), None);
    give(&mut state, Digest::default(), Change::Place(split));
    assert_eq!((state.catalog.version(), lines(&state.catalog).len()), (CatalogVersion(1), 0));
}

#[test]
fn the_log_begins_with_the_finish_of_the_upgrade_and_until_then_no_byte_differs() {
    let mut state = State::new(Catalog::example().founded_at(26));
    for change in [Change::Record(vec![credential("acme")]), Change::RequireProtocol(27)] {
        give(&mut state, founder(), change);
    }
    let Catalog { listing, programs, credentials, .. } = &state.catalog;
    assert_eq!(encode(&state.catalog), encode(&(listing, programs, credentials)));
    give(&mut state, founder(), Change::UseProtocol(27));
    assert_eq!(lines(&state.catalog), ["operator upgrade: finished the upgrade to protocol 27"]);
}

fn catch_up(mirror: &mut Mirror, catalog: &Catalog) -> usize {
    let parcel = Parcel::pack(catalog, &mirror.held());
    let bytes = encode(&parcel);
    assert!(mirror.unpack(decode(&bytes).unwrap(), Moment(0)) && **mirror.catalog() == *catalog);
    bytes.len()
}

#[test]
fn the_oldest_entries_make_room_and_a_node_is_sent_only_those_that_it_lacks() {
    let mut state = State::new(Catalog::example());
    let [mut prompt, mut absent] = [(); 2].map(|()| Mirror::new(Catalog::example(), Moment(0)));
    give(&mut state, founder(), switch(false));
    catch_up(&mut absent, &state.catalog);
    for round in 0..11 {
        let names = (0..10_000).map(|number| format!("{round:02}{number:062}"));
        let issue = Change::Record(names.map(|name| credential(&name)).collect());
        give(&mut state, founder(), issue);
        catch_up(&mut prompt, &state.catalog);
    }
    let numbers = Vec::from_iter(state.catalog.changes_after(0).map(|it| it.number));
    assert_eq!(numbers, Vec::from_iter(3..=12));
    assert!(encode(&state.catalog.changes.dated()).len() <= CHANGE_LOG_BYTES_MAX);
    catch_up(&mut absent, &state.catalog);
    give(&mut state, founder(), switch(true));
    assert!(catch_up(&mut prompt, &state.catalog) < encode(&state.catalog.listing).len() + 200);
}
