//! Where idle workers wait: one epoll set, with an alarm, a bell and the set of the peers' sockets in it.
//!
//! Linux wakes one waiter for each event, and takes the one that began to wait last. So a lightly
//! loaded node keeps using the same warm thread, and the others cost nothing.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use hopwire_model::Moment;
use parking_lot::Mutex;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use rustix::io::Errno;

use hopwire_machine::clock::Timer;

const ALARM: u64 = 0;
const BELL: u64 = 1;
const SOCKETS: u64 = 2;
const EVENTS_MAX: usize = 16;
/// So that neither the alarm nor the bell ever needs to be read, and each event wakes one waiter.
const EDGES: EventFlags = EventFlags::IN.union(EventFlags::ET);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SocketId(u64);

pub struct Poller {
    epoll: OwnedFd,
    sockets: OwnedFd,
    sockets_watched: AtomicU64,
    /// Whether a socket wakes a waiter. Changed only under `switch`.
    is_listening: AtomicBool,
    switch: Mutex<()>,
    timer: Mutex<Timer>,
    /// Changed only under the timer's lock.
    alarm_at: AtomicU64,
    bell: OwnedFd,
    is_ringing: AtomicBool,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let (epoll, timer) = (epoll::create(CreateFlags::CLOEXEC)?, Timer::new()?);
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let sockets = epoll::create(CreateFlags::CLOEXEC)?;
        epoll::add(&epoll, &timer, EventData::new_u64(ALARM), EDGES)?;
        epoll::add(&epoll, &bell, EventData::new_u64(BELL), EDGES)?;
        epoll::add(&epoll, &sockets, EventData::new_u64(SOCKETS), EDGES)?;
        Ok(Self {
            epoll,
            sockets,
            sockets_watched: AtomicU64::new(0),
            is_listening: AtomicBool::new(true),
            switch: Mutex::default(),
            timer: Mutex::new(timer),
            alarm_at: AtomicU64::new(Moment::MAX.0),
            bell,
            is_ringing: AtomicBool::new(false),
        })
    }

    pub fn new_socket_id(&self) -> SocketId {
        SocketId(self.sockets_watched.fetch_add(1, SeqCst))
    }

    /// Reports the socket once, and at once, since its handshake may have read ahead.
    pub fn watch(&self, socket: impl AsFd, id: SocketId) -> io::Result<()> {
        let flags = EventFlags::IN | EventFlags::OUT | EventFlags::ONESHOT;
        Ok(epoll::add(&self.sockets, socket, EventData::new_u64(id.0), flags)?)
    }

    /// Reports it once more, when it can be read. So it has one reader at a time.
    pub fn watch_again(&self, socket: impl AsFd, id: SocketId) -> io::Result<()> {
        let flags = EventFlags::IN | EventFlags::ONESHOT;
        Ok(epoll::modify(&self.sockets, socket, EventData::new_u64(id.0), flags)?)
    }

    /// Wakes one waiter, unless one is being woken already.
    pub fn wake(&self) {
        if !self.is_ringing.swap(true, SeqCst) {
            rustix::io::write(&self.bell, &1_u64.to_ne_bytes()).expect("it counts to 2^64");
        }
    }

    /// Wakes one waiter by `moment`. Only the earliest is kept, so whoever is woken must ask again
    /// for all that is later.
    pub fn wake_by(&self, moment: Moment) {
        if moment.0 < self.alarm_at.load(SeqCst) {
            let timer = self.timer.lock();
            if moment.0 < self.alarm_at.fetch_min(moment.0, SeqCst) {
                timer.set(moment);
            }
        }
    }

    /// Says whether sockets wake a waiter from now on, and returns that. Of several callers, the
    /// last to be asked decides.
    pub fn listen_if(&self, is_wanted: impl FnOnce() -> bool) -> bool {
        let (_switch, is_wanted) = (self.switch.lock(), is_wanted());
        if self.is_listening.swap(is_wanted, SeqCst) != is_wanted {
            let flags = if is_wanted { EDGES } else { EventFlags::ET };
            epoll::modify(&self.epoll, &self.sockets, EventData::new_u64(SOCKETS), flags)
                .expect("the one set has been in the other from the start");
        }
        is_wanted
    }

    pub fn is_listening(&self) -> bool {
        self.is_listening.load(SeqCst)
    }

    /// Adds the sockets that can be read to `ready`, having waited for any event up to `patience`.
    pub fn wait(&self, patience: Option<Duration>, ready: &mut Vec<SocketId>) {
        let mut has_sockets = false;
        for_each_event(&self.epoll, patience, |event| match event {
            BELL => self.is_ringing.store(false, SeqCst),
            ALARM => {
                let _timer = self.timer.lock();
                self.alarm_at.store(Moment::MAX.0, SeqCst);
            }
            _ => has_sockets = true,
        });
        if has_sockets || !self.is_listening() {
            self.take_ready(ready);
        }
    }

    /// Adds the sockets that can be read now. It takes them all, since no waiter is woken for the rest.
    pub fn take_ready(&self, ready: &mut Vec<SocketId>) {
        let mut take = |socket| ready.push(SocketId(socket));
        while for_each_event(&self.sockets, Some(Duration::ZERO), &mut take) == EVENTS_MAX {}
    }
}

/// Returns how many there were.
fn for_each_event(epoll: &OwnedFd, patience: Option<Duration>, handle: impl FnMut(u64)) -> usize {
    let patience = patience.map(|span| Timespec::try_from(span).expect("it is short"));
    let mut space = [MaybeUninit::uninit(); EVENTS_MAX];
    let events = match epoll::wait(epoll, &mut space, patience.as_ref()) {
        Ok((events, _)) => events,
        Err(Errno::INTR) => return 0,
        Err(error) => panic!("the epoll set is valid, yet waiting on it failed: {error}"),
    };
    events.iter().map(|event| event.data.u64()).for_each(handle);
    events.len()
}
