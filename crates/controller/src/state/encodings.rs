//! Pins what the log and the checkpoint hold, so that it cannot change while `FORMAT` stays.

use std::time::Duration;

use bytes::Bytes;
use hopwire_directory::CatalogVersion;
use hopwire_lane::ProgramId;
use hopwire_model::encoding::{FORMAT, encode};
use hopwire_model::{
    AttemptId, Call, Caller, Charge, Claim, ControllerId, Digest, HistoryId, Key, KeyRange,
    LeasedRead, LogPosition, Moment, NodeId, Record, Revision, Role, SendId, Sent, Seq, Split,
    State, StoreError, TallyClaim, Time, Verdict, Version, Write,
};
use hopwire_protocol::{
    Address, NewReceipt, Objection, Origin, Part, Payer, Prepare, Reason, ReplyTo, Standing, Task,
};

use super::entries;
use super::outbox::{Adopted, Poster, Waiting};
use super::retention::Aging;
use super::{Command, LeaseCommand, SplitCommand, Stance, StateMachine, Vote};

const ATTEMPT: AttemptId = AttemptId { time: Time(1), serial: 2 };
const ID: HistoryId = HistoryId { time: Time(3), serial: 4 };
const WRITTEN: Revision = Revision::new(Time(32), 33);
const WITNESSED: (ControllerId, LogPosition) =
    (ControllerId(64), LogPosition { term: 65, index: 66 });
const ASKER: ReplyTo = ReplyTo {
    address: Address { node: NodeId(5), task: Task::Gateway(40) },
    reporter: Some(NodeId(6)),
};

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
        appended: vec![object.clone()],
        leased: vec![LeasedRead { object, seq: Seq(41) }],
        attempt: ATTEMPT,
        attempts: 13,
        hops: 14,
        send: SendId { is_undated: true, serial: 43 },
    }
}

fn claims() -> [Claim; 4] {
    let writes = [None, Some(Write::Put(WRITTEN, "plain".into())), Some(Write::Destroy(WRITTEN))];
    let [add, put, destroy] = writes.map(claim);
    [Claim { tallies: Default::default(), ..add.clone() }, add, put, destroy]
}

fn vote(origin: Origin) -> Vote {
    let record = record(Verdict::Returned("result".into()));
    let receipt = Some(Box::new(NewReceipt {
        key: record.call.receipt_key(),
        record,
        charge: Some(Charge { member: "acme".into(), entry_bytes: 41 }),
        sent: Sent { after: Time(29), doubt_after: Some(Time(41)) },
    }));
    let part = Part {
        place: 15,
        request: "key".into(),
        deployment: CatalogVersion(34),
        payer: Payer {
            caller: Caller { role: Role::Member, name: "acme".into() },
            holds_up_others: false,
        },
        is_delivery: false,
        claims: claims().into(),
        recent_reads: Vec::new(),
        receipt,
    };
    let prepare = Prepare {
        attempt: ATTEMPT,
        coordinator: ASKER,
        participants: [ControllerId(17), ControllerId(18)].into_iter().collect(),
        origin,
        now_ms: Some(30),
        not_after: None,
        sample: 0,
        parts: [part].into(),
    };
    Vote::new(&prepare, Time(19), &mut Default::default())
}

fn every_command() -> Vec<Command> {
    let (attempt, asker, object) = (ATTEMPT, Some(ASKER), claim(None).object);
    let refused = record(Verdict::Refused { code: "code".into(), message: "message".into() });
    vec![
        Command::Yes(vote(Origin::Snapshot(Duration::from_millis(16)))),
        Command::Yes(vote(Origin::Lane(ProgramId::named("program")))),
        Command::Seal { attempt, time: Time(56), asker: ASKER },
        Command::Doubt { attempt, asker: ASKER },
        Command::Abort {
            attempt,
            asker,
            objections: [
                Reason::Conflict(object.clone()),
                Reason::Leased(object.clone(), Time(42)),
                Reason::Refused,
                Reason::TooOld,
                Reason::DiskFull(ControllerId(58)),
            ]
            .map(|reason| Objection { place: 12, reason })
            .into(),
        },
        Command::Commit { attempt, id: ID, closing: Some((Box::new(refused), ASKER)) },
        Command::Lease(LeaseCommand::Renew(Time(43))),
        Command::Lease(LeaseCommand::Grant(object.clone())),
        Command::Lease(LeaseCommand::Recall(object.clone())),
        Command::Lease(LeaseCommand::Retire(object.clone())),
        Command::Lease(LeaseCommand::Release(object.clone())),
        Command::Delivered(object.clone()),
        Command::Hot(vec![object]),
        Command::Witness(vec![WITNESSED]),
        Command::CloseTimestamp(Time(20)),
        Command::CutOffVotes(Time(21)),
        Command::Mistimed { attempt, asker: ASKER, reached: Time(31) },
        Command::Misrouted { attempt, asker: ASKER, places: vec![50] },
        Command::Split(SplitCommand::Forgo(ControllerId(51))),
        Command::Split(SplitCommand::Confirmed(ControllerId(52))),
        Command::RequireDeployment(CatalogVersion(35)),
        Command::Age(Aging {
            elapsed: Duration::from_secs(32),
            keep_for: Duration::from_secs(33),
            retention: Duration::from_secs(42),
        }),
    ]
}

/// Spelled out part by part, with something in each of the state machine's tables.
fn checkpoint() -> Vec<u8> {
    let (closed_timestamp, vote_cutoff) = (Time(22), Time(23));
    let pending = vec![(ATTEMPT, (vote(Origin::Gateway), Stance::Sealed(Time(57))))];
    let committed = (ATTEMPT, 0_u8, ID, vec![ControllerId(24)]);
    let aborted = (AttemptId { serial: 25, ..ATTEMPT }, 1_u8);
    let decided = (2_u8, committed, aborted);
    let state = State { plain: "plain".into(), tallies: [26].into_iter().collect() };
    let latest = Version { revision: Revision::UNBORN, state: Some(state) };
    let lease =
        (Seq(44), Time(45), latest.clone(), Standing::Recalled(Time(46)), CatalogVersion(49));
    let leases = (47_u64, Time(48), vec![("account:b", lease)]);
    let backlogs = vec![("account:a", vec![(ID, claim(None), "key")], latest)];
    let (program, poster) = (Digest::of(b"program"), Poster::default());
    let (due, adopted) = (Some(Time(27)), Some(Adopted { sender: Key(60), line: 61 }));
    let waiting = Waiting { sent: ID, due, target: Key(28), program, poster, adopted, retries: 62 };
    let retention = (
        Duration::from_secs(34),
        vec![(Duration::from_secs(37), Time(38))],
        Time(39),
        Duration::from_secs(40),
        vec![(Duration::from_secs(64), Time(65))],
    );
    let split = Split { parent: ControllerId(53), child: ControllerId(54), at: Key(55) };
    let lineage = (Some(KeyRange::ALL), Some(split.child), Some(split), true);
    encode(&(
        closed_timestamp,
        vote_cutoff,
        CatalogVersion(36),
        pending,
        decided,
        backlogs,
        (vec![("letter:a", waiting)], -63_i64, vec!["letter:b"]),
        retention,
        vec![("acme", 42_u64)],
        vec![("acme", 59_u64)],
        leases,
        lineage,
        vec![WITNESSED],
    ))
}

#[test]
fn commands_and_checkpoints_are_encoded_as_their_format_says() {
    let advice = "existing disks would be misread: raise FORMAT, then renew this test";
    let saved = StateMachine::restore(&checkpoint(), Moment(0)).expect(advice).save();
    assert_eq!(saved, checkpoint(), "{advice}");
    let digest = Digest::of(&encode(&(every_command(), saved))).to_string();
    assert_eq!(
        (FORMAT, digest.as_str()),
        (17, "1a3569af9fba538d44a1eb146a28097d0ee380bd288ef6e747e79eab2d880366"),
        "{advice}"
    );
}

#[test]
fn a_compressed_checkpoint_gives_the_same_state_and_is_refused_if_it_is_cut_short() {
    let compressed = super::compress_checkpoint(&checkpoint()).unwrap();
    assert_eq!(StateMachine::restore(&compressed, Moment(0)).unwrap().save(), checkpoint());
    for length in 0..compressed.len() {
        let restored = StateMachine::restore(&compressed[..length], Moment(0));
        assert!(matches!(restored, Err(StoreError::OtherVersion(_))));
    }
}

#[test]
fn what_is_intact_but_does_not_decode_is_not_taken_for_damage() {
    let unknown_command = vec![1, 99].into();
    assert!(matches!(entries::unpack(&unknown_command), Err(StoreError::OtherVersion(_))));
    let with_a_new_field = [checkpoint(), vec![0]].concat();
    let restored = StateMachine::restore(&with_a_new_field, Moment(0));
    assert!(matches!(restored, Err(StoreError::OtherVersion(_))));
}

fn entry_of(commands: Vec<Command>) -> Bytes {
    entries::pack(commands, usize::MAX, false).remove(0).0
}

fn only_vote_in(entry: &Bytes) -> Option<Vote> {
    let Command::Yes(vote) = entries::unpack(entry).ok()?.pop()? else { return None };
    Some(vote)
}

#[test]
fn an_entry_gives_back_the_commands_that_were_packed() {
    let entry = entry_of(every_command());
    assert_eq!(encode(&entries::unpack(&entry).unwrap()), entry);
}

#[test]
fn the_positions_at_the_head_of_an_entry_are_found_without_unpacking_it() {
    let prefaced = entry_of([vec![Command::Witness(vec![WITNESSED])], every_command()].concat());
    assert_eq!(entries::positions_in(&prefaced), Some(vec![WITNESSED]));
    assert_eq!(entries::positions_in(&entry_of(every_command())), None);
}

fn compressed_entry_of(commands: Vec<Command>) -> Bytes {
    let entry = entries::pack(commands, usize::MAX, true).remove(0).0;
    assert!(entries::plain_bytes(&entry) > entry.len());
    entry
}

#[test]
fn a_compressed_entry_gives_back_its_commands_and_shows_its_positions_without_its_frame() {
    for positions in [None, Some(vec![WITNESSED])] {
        let commands = positions.clone().map(Command::Witness).into_iter().chain(every_command());
        let commands = Vec::from_iter(commands);
        let entry = compressed_entry_of(commands.clone());
        assert_eq!(encode(&entries::unpack(&entry).unwrap()), encode(&commands));
        assert_eq!(entries::positions_in(&entry[..16]), positions);
    }
}

/// Another version of zstd would write another frame, so this pins only what is read.
#[test]
fn a_compressed_entry_of_protocol_27_is_read() {
    let head = [0, 1, 1, 64, 65, 66, 10];
    let frame = [0x28, 0xb5, 0x2f, 0xfd, 0x20, 10, 0x51, 0, 0, 1, 5, 20, 0, 0, 0, 0, 0, 0, 0];
    let commands = entries::unpack(&[&head[..], &frame].concat().into()).unwrap();
    let due = vec![Command::Witness(vec![WITNESSED]), Command::CloseTimestamp(Time(20))];
    assert_eq!(encode(&commands), encode(&due));
}

#[test]
fn commands_are_divided_by_their_length_before_compression() {
    let votes = vec![Command::Yes(vote(Origin::Gateway)); 100];
    let commands = [vec![Command::Witness(vec![WITNESSED])], votes].concat();
    let packed = entries::pack(commands.clone(), 5_000, true);
    assert!(packed.iter().all(|(entry, _)| entries::plain_bytes(entry) <= 5_000));
    assert!(packed.iter().map(|(entry, _)| entry.len()).sum::<usize>() < 5_000);
    let unpacked = packed.iter().flat_map(|(entry, _)| entries::unpack(entry).unwrap());
    assert_eq!(encode(&Vec::from_iter(unpacked)), encode(&commands));
}

#[test]
fn a_compressed_entry_that_is_cut_short_is_refused_and_no_changed_bit_causes_a_panic() {
    let entry =
        compressed_entry_of([vec![Command::Witness(vec![WITNESSED])], every_command()].concat());
    assert!((2..entry.len()).all(|length| entries::unpack(&entry.slice(..length)).is_err()));
    for (place, bit) in (0..entry.len()).flat_map(|place| (0..8).map(move |bit| (place, bit))) {
        let mut changed = entry.to_vec();
        changed[place] ^= 1 << bit;
        let unpacked = entries::unpack(&changed.into());
        assert!(matches!(unpacked, Ok(_) | Err(StoreError::OtherVersion(_))));
    }
}

#[test]
fn a_logged_vote_has_the_claims_and_the_record_of_its_prepare() {
    let vote = only_vote_in(&entry_of(vec![Command::Yes(vote(Origin::Gateway))])).unwrap();
    let [read, add, put, destroy] = claims();
    assert_eq!(vote.claims().unwrap(), [add, put, destroy, read].map(|claim| (15, claim)));
    assert!(vote.appends().map(|append| append.is_write).eq([false, true, true]));
    let (part, record) = (vote.parts().next().unwrap(), record(Verdict::Returned("result".into())));
    let receipt = part.receipt.unwrap();
    assert_eq!((part.request.as_str(), part.member.map(|it| it.as_str())), ("key", Some("acme")));
    assert_eq!(receipt.record().decode().unwrap(), record);
    assert!(receipt.record().is_undated);
    assert!(vote.changed().eq(vec![record.call.object.clone(); 4]));
    let (bill, charge) = (receipt.bill.unwrap(), Charge { member: "acme".into(), entry_bytes: 41 });
    assert_eq!(bill.entry_bytes + bill.record_bytes, charge.with_record(&record));
}

#[test]
fn a_vote_with_any_byte_changed_is_refused_or_can_be_read() {
    let entry = entry_of(vec![Command::Yes(vote(Origin::Gateway))]);
    let (mut refused, mut read) = (0, 0);
    for (place, bit) in (0..entry.len()).flat_map(|place| (0..8).map(move |bit| (place, bit))) {
        let mut changed = entry.to_vec();
        changed[place] ^= 1 << bit;
        match only_vote_in(&changed.into()) {
            Some(vote) => read += vote.changed().count() + vote.changes().count(),
            None => refused += 1,
        }
    }
    assert!(refused > 0 && read > 0);
}

#[test]
fn a_vote_that_stays_pending_lets_go_of_its_entry() {
    let entry = entry_of(vec![Command::Yes(vote(Origin::Gateway))]);
    let mut vote = only_vote_in(&entry).unwrap();
    vote.age();
    assert!(!entry.is_unique());
    vote.age();
    assert!(entry.is_unique());
    assert_eq!(entry_of(vec![Command::Yes(vote)]), entry);
}
