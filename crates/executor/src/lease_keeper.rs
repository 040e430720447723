//! The task that keeps a node's leased versions, and the programs that wait for the next.

use std::collections::BTreeMap;

use hopwire_model::{ControllerId, Moment, NodeId, ObjectId, Time};
use hopwire_protocol::{Counter, Job, Lease, LeaseNews, Message, Run, Standing, ToReplica};
use hopwire_task::timing::TICK;
use hopwire_task::{Footprint, HeldLease, Leased, Outputs, RenewedTo, View};

use crate::leased::{Source, source};

#[derive(Default)]
pub struct LeaseKeeper {
    tables: BTreeMap<ControllerId, Table>,
    /// Whether they have changed in more than their ends since they were published.
    has_changed: bool,
    has_news: bool,
    /// By gateway's node and transaction, so that one which is launched again waits only once.
    waiting: BTreeMap<(NodeId, Time, u64), Waiter>,
    look_at: Moment,
}

struct Table {
    epoch: u64,
    renewed_to: RenewedTo,
    leases: BTreeMap<ObjectId, Lease>,
    /// Unless its controller is heard from again.
    forget_at: Moment,
}

struct Waiter {
    run: Box<Run>,
    until: Moment,
    /// Of the lease, when it began to wait.
    end: Option<Time>,
}

impl LeaseKeeper {
    pub fn handle_news(&mut self, from: NodeId, news: LeaseNews, view: &View, out: &mut Outputs) {
        let forget_at = view.now + view.timing.lease.term + view.timing.lease.reader_patience;
        let (of, epoch, end) = match &news {
            LeaseNews::Table(of, table) => (*of, table.epoch, table.end),
            &LeaseNews::Renewal { of, epoch, end } => (of, epoch, end),
        };
        self.has_news = true;
        match (self.tables.get_mut(&of), news) {
            (Some(known), _) if known.epoch > epoch => {}
            (Some(known), _) if known.epoch == epoch => {
                known.renewed_to.raise(end);
                known.forget_at = forget_at;
            }
            (_, LeaseNews::Renewal { .. }) => {
                out.count(Counter::LeasesAskedFor);
                out.send(from, Message::Replica(of.into(), ToReplica::AskLeases));
            }
            (_, LeaseNews::Table(_, table)) => {
                let renewed_to = RenewedTo::new(end);
                self.tables
                    .insert(of, Table { epoch, renewed_to, leases: table.leases, forget_at });
                self.has_changed = true;
            }
        }
    }

    /// For a suspended program. One that has no room to wait goes to the object's owner instead.
    pub fn keep(&mut self, mut run: Box<Run>, view: &View, out: &mut Outputs) {
        if self.waiting.len() >= view.limits.waiters || !run.take_portion(view.pool()) {
            return resume(run, view, out);
        }
        out.count(Counter::ReaderAwaitedLease);
        let (transaction, timing) = (run.journey.transaction, view.timing.lease);
        let key = (run.home.node, transaction.began, transaction.serial);
        let end = view.leases.load().get(run.next_object()).map(HeldLease::end);
        let until = view.now + timing.margin + timing.reader_patience;
        let waiter = Waiter { run, until, end };
        if let Some(earlier) = self.waiting.insert(key, waiter) {
            // The gateway takes either, unless it has given up on the older launch.
            let later = self.waiting.get_mut(&key).expect("it was just put there");
            if earlier.run.journey.launch > later.run.journey.launch {
                later.run = earlier.run;
            }
        }
    }

    /// Ends a turn, and says when it wants the next.
    pub fn advance(&mut self, view: &View, out: &mut Outputs) -> Moment {
        let forgotten = self.tables.extract_if(.., |_, table| view.now >= table.forget_at).count();
        if std::mem::take(&mut self.has_changed) || forgotten > 0 {
            view.leases.publish(self.leased());
        }
        if std::mem::take(&mut self.has_news) || view.now >= self.look_at {
            self.look_at = view.now + TICK;
            self.resume_whoever_can(view, out);
        }
        let look_at = (!self.waiting.is_empty()).then_some(self.look_at);
        self.tables
            .values()
            .map(|table| table.forget_at)
            .chain(look_at)
            .min()
            .unwrap_or(Moment::MAX)
    }

    fn resume_whoever_can(&mut self, view: &View, out: &mut Outputs) {
        let leased = view.leases.load();
        let can_go_on = |_: &_, Waiter { run, until, end, .. }: &mut Waiter| {
            let (need, _) = run.suspended.as_ref().expect("only a suspended program waits");
            let source = source(need, (&run.invocation, &run.journey), &leased, view);
            // If that renewal came too late to be of use, so will the next.
            let is_renewed = |held: &HeldLease| {
                held.lease.standing == Standing::Renewed && Some(held.end()) > *end
            };
            view.now >= *until
                || leased.get(&need.object).is_some_and(is_renewed)
                || !matches!(source, Source::NextLease)
        };
        for (_, Waiter { run, .. }) in self.waiting.extract_if(.., can_go_on) {
            resume(run, view, out);
        }
    }

    /// Around a split two controllers may list one object. Either lease is true.
    fn leased(&self) -> Leased {
        let mut leased = Leased::default();
        for Table { renewed_to, leases, .. } in self.tables.values() {
            for (object, lease) in leases {
                let held = HeldLease { lease: lease.clone(), renewed_to: renewed_to.clone() };
                if leased.get(object).is_none_or(|known| known.end() <= held.end()) {
                    leased.insert(object.clone(), held);
                }
            }
        }
        leased
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn footprint(&self) -> Footprint {
        let versions = self.tables.values().map(|table| table.leases.len()).sum();
        Footprint::from([("leased versions", versions), ("leases' readers", self.waiting.len())])
    }
}

fn resume(mut run: Box<Run>, view: &View, out: &mut Outputs) {
    (run.journey.leasing.has_waited, run.stay.began) = (true, None);
    out.send(view.me, Message::Job(Job::Run(run)));
}
