//! A node's one register of dates, which all its gateways share, so that one question serves them all.
//!
//! A gateway reads the register's progress at the start of a turn, and says what it wants at the end.
//! A reply is taken in by the thread that has read it, which then wakes the gateways that wait.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hopwire_directory::{CatalogVersion, Date, Progress, Register};
use hopwire_model::{GroupId, Moment, NodeId, Time};
use hopwire_protocol::{Counter, Message, ToReplica};
use parking_lot::Mutex;

use crate::{Outputs, View};

#[derive(Default)]
pub struct Dates {
    shared: Mutex<Shared>,
    /// A copy of the register's, for threads that should not wait for its lock.
    said: AtomicU64,
}

#[derive(Default)]
struct Shared {
    register: Register,
    /// The gateways to wake at the register's next progress.
    waiting: Vec<u8>,
}

/// What a gateway has wanted of the witnesses in one turn.
#[derive(Default)]
pub struct Wants {
    /// The latest request that lacks a date.
    pub date: Option<u64>,
    pub said: Vec<Time>,
    pub said_version: Option<CatalogVersion>,
    /// If not, all of it is for requests that are busy with their votes meanwhile.
    pub is_urgent: bool,
    /// How far apart questions may be, unless one is urgent.
    pub leisure: Duration,
}

impl Wants {
    pub fn clear(&mut self) {
        (self.date, self.said_version, self.is_urgent) = (None, None, false);
        self.said.clear();
    }
}

impl Dates {
    pub fn progress(&self) -> Progress {
        self.shared.lock().register.progress()
    }

    pub fn date(&self, request: u64) -> Option<Date> {
        self.shared.lock().register.date(request)
    }

    pub(crate) fn said(&self) -> Time {
        Time(self.said.load(Relaxed))
    }

    /// Ends the turn of a gateway that has `seen` this progress, and sends the questions that are
    /// due. Returns when the gateway should have its next. A lane names no gateway, and is not woken.
    pub fn ask(
        &self,
        (gateway, seen): (Option<u8>, Progress),
        wants: &mut Wants,
        view: &View,
        out: &mut Outputs,
    ) -> Moment {
        let Shared { register, waiting } = &mut *self.shared.lock();
        let (clock, now) = (&view.directory().clock, view.now);
        register.follow(view.placement());
        register.allow_leisure(wants.leisure);
        if std::mem::take(&mut wants.is_urgent) {
            register.hurry();
        }
        wants.date.take().into_iter().for_each(|request| register.want_date(request, now));
        wants.said.drain(..).for_each(|time| register.want_said(time, now));
        wants.said_version.take().into_iter().for_each(|it| register.want_said_version(it, now));
        register.ask(
            || view.serial(),
            clock,
            now,
            |to, question| {
                out.count(Counter::AskedTime);
                out.send(to, Message::Replica(GroupId::Directory, ToReplica::Directory(question)));
            },
        );
        if register.progress() != seen {
            return now;
        }
        waiting.extend(gateway.filter(|it| !waiting.contains(it)));
        register.next_question(clock, now)
    }

    /// Returns the gateways to wake.
    pub fn handle_reply(
        &self,
        from: NodeId,
        reply: &hopwire_directory::Message,
        view: &View,
    ) -> Vec<u8> {
        let Shared { register, waiting } = &mut *self.shared.lock();
        let clock = &view.directory().clock;
        let before = (register.progress(), register.next_question(clock, view.now));
        register.handle_message(from, reply, view.now);
        self.said.store(register.progress().said.0, Relaxed);
        let has_changed =
            register.progress() != before.0 || register.next_question(clock, view.now) < before.1;
        if has_changed { std::mem::take(waiting) } else { Vec::new() }
    }
}
