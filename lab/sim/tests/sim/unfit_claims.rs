//! Claims that name the right revision, and still cannot be applied. A Yes for one would stop every
//! replica, and again at each restart. No program makes them, so they are put in by hand.

use hopwire_check::probe;
use hopwire_model::{Claim, Revision, TallyClaim, Time, Write};
use hopwire_protocol::{Answer, Counter, Found, LeaderRequest};
use hopwire_sim::world::{Sign, World};

use crate::stage::*;

/// A claim that only reads the cell as it is now.
pub fn read(world: &mut World, cell: &str) -> Claim {
    let Answer::Found { found: Found::Object(entry), .. } = world.ask(GATEWAY, get(cell)) else {
        panic!("{cell} was not read");
    };
    let revision = entry.map_or(Revision::UNBORN, |entry| entry.version.revision);
    Claim { object: cell.parse().unwrap(), revision, tallies: Default::default(), write: None }
}

fn adding(claim: &Claim, adds: &[(i64, i64)]) -> Claim {
    let add = |&(max, delta)| TallyClaim { index: 9, min: 0, max, delta };
    Claim { tallies: adds.iter().map(add).collect(), ..claim.clone() }
}

pub fn writing(claim: &Claim, write: Write) -> Claim {
    Claim { write: Some(write), ..claim.clone() }
}

/// Has controller 0 vote on one attempt with these transactions, under the key of an honest one that
/// opens `decoy`. Nobody announces the outcome, so it commits a Yes by itself, most of a second later.
pub fn forge_attempt(world: &mut World, decoy: &str, transactions: Vec<Vec<Claim>>, keyed: bool) {
    world.request(GATEWAY, send(decoy, probe::OPEN, &[], "decoy"));
    run_until_shown(world, Sign::Prepare, 1);
    let (_, mut prepare) = prepare_in_flight(world, Sign::Prepare);
    let honest = prepare.parts.remove(0);
    for (place, claims) in (0..).zip(transactions) {
        let mut part = honest.clone();
        (part.place, part.claims, part.receipt) = (place, claims, part.receipt.filter(|_| keyed));
        prepare.parts.push(part);
    }
    prepare.attempt.serial += 1 << 20;
    forge_request(world, gateway_on(GATEWAY), 0, LeaderRequest::Prepare(prepare.into()));
    world.run_for(ms(150));
}

fn put_to_vote(world: &mut World, decoy: &str, claims: Vec<Claim>) {
    forge_attempt(world, decoy, vec![claims], false);
    world.run_for(ms(2_000));
    assert_eq!(pending(world, 0), 0);
}

#[test]
fn a_claim_that_cannot_be_applied_gets_no_whatever_its_revision() {
    let mut world = stage();
    let mut names = cells(&world, 0);
    let [living, destroyed, unborn] = &[(); 3].map(|()| names.next().unwrap());
    for cell in [living, destroyed] {
        assert!(is_committed(&world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open"))));
    }
    let destroy = send(living, probe::RUN, &[format!("destroy {destroyed} {living}")], "destroy");
    assert!(is_committed(&world.ask(GATEWAY, destroy)));
    let [alive, dead, absent] = [living, destroyed, unborn].map(|cell| read(&mut world, cell));
    put_to_vote(&mut world, &names.next().unwrap(), vec![adding(&alive, &[(0, 1)])]);

    let new = Revision::new(Time(1), 1);
    let unfit = [
        vec![adding(&dead, &[(0, 1)])],
        vec![adding(&absent, &[(0, 1)])],
        vec![writing(&dead, Write::Put(new, "".into()))],
        vec![writing(&dead, Write::Destroy(new))],
        vec![writing(&absent, Write::Destroy(new))],
        vec![writing(&alive, Write::Destroy(Revision::UNBORN))],
        vec![writing(&alive, Write::Put(alive.revision, "".into()))],
        vec![adding(&alive, &[(1, i64::MAX)])],
        vec![adding(&alive, &[(1, i64::MAX - 1), (1, 1)])],
        vec![writing(&alive, Write::Destroy(new)), adding(&alive, &[(1, 1)])],
        vec![adding(&alive, &[(9, 1)]), adding(&alive, &[(9, 1)])],
    ];
    for (claims, decoy) in unfit.into_iter().zip(names) {
        put_to_vote(&mut world, &decoy, claims);
    }
    assert_eq!(history(&mut world, living), ["open", "decoy"]);
    assert_eq!(history(&mut world, destroyed), ["open", "destroy"]);
    assert_eq!(history(&mut world, unborn), [""; 0]);
}

#[test]
fn a_controller_votes_no_on_an_object_that_it_does_not_own() {
    let mut world = stage();
    let (decoy, foreign) = (cells(&world, 0).next().unwrap(), cells(&world, 1).next().unwrap());
    let creation = Write::Put(Revision::new(Time(1), 1), "".into());
    let claim = writing(&read(&mut world, &foreign), creation);
    put_to_vote(&mut world, &decoy, vec![claim]);
    assert_eq!(
        [Counter::WrongOwner, Counter::VotedNo].map(|it| world.coverage().times(it)),
        [1, 1]
    );
}
