//! Pins what the log and the checkpoint hold, so that it cannot change while `FORMAT` stays.

use std::sync::Arc;
use std::time::Duration;

use hopwire_directory::CatalogVersion;
use hopwire_model::encoding::{FORMAT, encode};
use hopwire_model::{
    AttemptId, Call, Caller, Claim, ControllerId, Digest, HistoryId, Moment, NodeId, Record,
    Revision, Role, State, StoreError, TallyClaim, Time, Verdict, Version, Write,
};

use super::entries;
use super::ledger::{Ledger, Ruling, Vote};
use super::mailbag::{Poster, Waiting};
use super::retention::Aging;
use crate::message::{Age, Amendment, Asker, Commitment, Contest, Loan, Prepare};

const ATTEMPT: AttemptId = AttemptId { time: Time(1), serial: 2 };
const ID: HistoryId = HistoryId { time: Time(3), serial: 4 };
const WRITTEN: Revision = Revision::new(Time(32), 33);
const ASKER: Asker = Asker { node: NodeId(5), reporter: Some(NodeId(6)) };

fn claim(write: Option<Write>) -> Claim {
    Claim {
        object: "account:a".parse().unwrap(),
        revision: Revision::new(Time(30), 31),
        tallies: [TallyClaim { index: 7, min: -8, max: 9, delta: 10 }].into(),
        write,
    }
}

fn record(verdict: Verdict) -> Record {
    let object = claim(None).object;
    let call = Call {
        object: object.clone(),
        message: "pay".into(),
        arguments: "arguments".into(),
        caller: Caller { role: Role::Member, name: "acme".into() },
        key: "key".into(),
    };
    Record {
        call,
        program: Digest::of(b"program"),
        time: Time(11),
        verdict,
        appended: vec![object],
        amended: vec![ControllerId(12)],
        attempt: ATTEMPT,
        attempts: 13,
        hops: 14,
    }
}

fn vote() -> Arc<Vote> {
    let record = record(Verdict::Returned("result".into()));
    let prepare = Prepare {
        attempt: ATTEMPT,
        age: Age { began: Time(15), serial: 16 },
        coordinator: ASKER,
        participants: [ControllerId(17), ControllerId(18)].into_iter().collect(),
        request: "key".into(),
        claims: [None, Some(Write::Put(WRITTEN, "plain".into())), Some(Write::Destroy(WRITTEN))]
            .map(claim)
            .into(),
        receipt: Some((record.call.receipt_key(), Box::new(record))),
        deployment: CatalogVersion(34),
        insist: true,
        referral: None,
        now_ms: Some(30),
        has_decider: false,
        is_bookmark: false,
        loan: Some(Box::new(Loan { object: claim(None).object, borrower: ControllerId(29) })),
    };
    Arc::new(Vote { prepare, proposal: Time(19) })
}

fn commitment() -> Commitment {
    let record = record(Verdict::Refused { code: "code".into(), message: "message".into() });
    let amendment = Amendment { claims: vec![claim(None)], record };
    Commitment { id: ID, amendment: Some(Arc::new(amendment)) }
}

fn every_ruling() -> Vec<Ruling> {
    let (attempt, asker) = (ATTEMPT, Some(ASKER));
    vec![
        Ruling::Yes(vote()),
        Ruling::Seal { attempt, asker: ASKER },
        Ruling::Abort { attempt, asker, contested: vec![Contest::over(&claim(None), true)] },
        Ruling::Commit { attempt, commitment: commitment(), asker },
        Ruling::Decide { vote: vote(), commitment: commitment() },
        Ruling::Floor(Time(20)),
        Ruling::Close(Time(21)),
        Ruling::Mistimed { attempt, asker: ASKER, reached: Time(31) },
        Ruling::RequireDeployment(CatalogVersion(35)),
        Ruling::Age(Aging { elapsed: Duration::from_secs(32), keep_for: Duration::from_secs(33) }),
    ]
}

/// Spelled out part by part, with something in each of the ledger's tables.
fn checkpoint() -> Vec<u8> {
    let (floor, closed) = (Time(22), Time(23));
    let pending = vec![(ATTEMPT, (vote(), true))];
    let committed = (ATTEMPT, 0_u8, commitment(), vec![ControllerId(24)]);
    let aborted = (AttemptId { serial: 25, ..ATTEMPT }, 1_u8);
    let decided = (2_u8, committed, aborted);
    let state = State { plain: "plain".into(), tallies: [26].into_iter().collect() };
    let latest = Version { revision: Revision::UNBORN, state: Some(state) };
    let backlogs = vec![("account:a", vec![(ID, claim(None), "key")], latest)];
    let (program, poster) = (Digest::of(b"program"), Poster::default());
    let waiting = Waiting { sent: ID, due: Some(Time(27)), target_slot: 28, program, poster };
    let retention = (Duration::from_secs(34), vec![(Duration::from_secs(37), Time(38))], Time(39));
    encode(&(
        floor,
        closed,
        CatalogVersion(36),
        pending,
        decided,
        backlogs,
        vec![("letter:a", waiting)],
        retention,
    ))
}

#[test]
fn rulings_and_checkpoints_are_encoded_as_their_format_says() {
    let advice = "existing disks would be misread: raise FORMAT, then renew this test";
    let saved = Ledger::restore(&checkpoint(), Moment(0)).expect(advice).save();
    assert_eq!(saved, checkpoint(), "{advice}");
    let digest = Digest::of(&encode(&(every_ruling(), saved))).to_string();
    assert_eq!(
        (FORMAT, digest.as_str()),
        (6, "bebd67e53e7114dcf2e01d2f92b01019956382cc6a9c715ce3d487240513a9ef"),
        "{advice}"
    );
}

#[test]
fn what_is_intact_but_does_not_decode_is_not_taken_for_damage() {
    let unknown_ruling = [1, 99];
    assert!(matches!(entries::unpack(&unknown_ruling), Err(StoreError::OtherVersion(_))));
    let with_a_new_field = [checkpoint(), vec![0]].concat();
    let restored = Ledger::restore(&with_a_new_field, Moment(0));
    assert!(matches!(restored, Err(StoreError::OtherVersion(_))));
}
