//! What consensus alone costs for each entry: three replicas in one thread, with instant disks.
//!
//! `cargo run --release -p hopwire-consensus --example entry_cost`

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hopwire_consensus::{Aim, Event, Group, Message, Scheme, Settings, Tuning, founding_log};
use hopwire_model::{Checkpoint, Checkpoints, Moment, NodeId, ReplicaId, ReplicaSet, SavedLog};

#[path = "../tests/group/store.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod store;

/// One is proposed every millisecond.
const ENTRIES: u64 = 300_000;
const ONE_WAY: Duration = Duration::from_millis(30);

fn main() {
    let ids = [0, 1, 2].map(|node| ReplicaId::founding(NodeId(node)));
    let all = ReplicaSet::from_iter(ids);
    let aim = Aim { epoch: 1, wanted: all, hosted: all, preferred_leader: NodeId(0) };
    let mut saved = SavedLog::default();
    saved.apply(&founding_log(aim));
    let mut replicas = ids.map(|me| {
        let (seed, tuning) = (me.as_u64(), Tuning::default());
        let settings = Settings {
            scheme: Scheme::Quorum,
            me,
            aim,
            counts_down: false,
            seed,
            trust_disk: false,
            tuning,
        };
        let mut group =
            Group::new(settings, saved.clone(), &Checkpoint::default(), Moment(0)).unwrap();
        group.allow_sleep();
        (group, store::MemoryStore::default())
    });
    let mut in_flight = VecDeque::<(Moment, NodeId, NodeId, Message)>::new();
    let (mut messages, mut writes, mut applied) = (0, 0, 0);
    let entry = Bytes::from(vec![1; 1000]);

    let began = Instant::now();
    for now in (0..ENTRIES).map(|ms| Moment(ms * 1_000_000)) {
        replicas[0].0.propose(entry.clone());
        while let Some((_, from, to, message)) = in_flight.pop_front_if(|it| it.0 <= now) {
            let (group, store) = &mut replicas[usize::from(to.0)];
            group.handle_message(from, message, now, store).unwrap();
        }
        for (from, (group, store)) in (0..).map(NodeId).zip(&mut replicas) {
            while group.next_wakeup() <= now {
                group.advance(now, store).unwrap();
                while let Some(event) = group.poll_event() {
                    match event {
                        Event::Send { to, message } => {
                            messages += 1;
                            in_flight.push_back((now + ONE_WAY, from, to, message));
                        }
                        Event::Write(write) => {
                            writes += 1;
                            group.handle_synced(write.number, Duration::from_micros(500));
                        }
                        Event::Apply(_) => applied += 1,
                        Event::Checkpoint(checkpoint) => {
                            store.begin_checkpoint(checkpoint).unwrap();
                            store.finish_saving();
                        }
                        Event::Lead | Event::Follow | Event::Restore(_) => {}
                    }
                }
            }
        }
    }
    let entries = f64::from(applied) / 3.0;
    println!(
        "each entry, over three replicas: {:.2} µs, {:.2} messages, {:.2} writes",
        began.elapsed().as_secs_f64() * 1e6 / entries,
        f64::from(messages) / entries,
        f64::from(writes) / entries,
    );
}
