//! Where idle workers wait: one epoll set, with the peers' sockets, an alarm and a bell in it.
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

const ALARM: u64 = u64::MAX;
const BELL: u64 = u64::MAX - 1;
const SOCKETS: u64 = u64::MAX - 2;
const EVENTS_MAX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SocketId(u64);

pub struct Poller {
    epoll: OwnedFd,
    sockets: OwnedFd,
    sockets_watched: AtomicU64,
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
        // Triggered by edges, so that neither ever needs to be read.
        let edges = EventFlags::IN | EventFlags::ET;
        epoll::add(&epoll, &timer, EventData::new_u64(ALARM), edges)?;
        epoll::add(&epoll, &bell, EventData::new_u64(BELL), edges)?;
        let sockets = epoll::create(CreateFlags::CLOEXEC)?;
        epoll::add(&epoll, &sockets, EventData::new_u64(SOCKETS), EventFlags::IN | EventFlags::ONESHOT)?;
        Ok(Self {
            epoll,
            sockets,
            sockets_watched: AtomicU64::new(0),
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

    pub fn listen(&self, is_on: bool) {
        let flags = if is_on { EventFlags::IN | EventFlags::ONESHOT } else { EventFlags::ONESHOT };
        epoll::modify(&self.epoll, &self.sockets, EventData::new_u64(SOCKETS), flags).unwrap();
    }

    pub fn poll(&self, ready: &mut Vec<SocketId>) {
        let mut space = [MaybeUninit::uninit(); EVENTS_MAX];
        if let Ok((events, _)) = epoll::wait(&self.sockets, &mut space, Some(&Timespec::default())) {
            ready.extend(events.iter().map(|it| SocketId(it.data.u64())));
        }
    }

    /// Adds the sockets that can be read to `ready`, having waited for any event up to `patience`.
    pub fn wait(&self, patience: Option<Duration>, ready: &mut Vec<SocketId>) {
        let patience = patience.map(|span| Timespec::try_from(span).expect("it is short"));
        let mut space = [MaybeUninit::uninit(); EVENTS_MAX];
        let events = match epoll::wait(&self.epoll, &mut space, patience.as_ref()) {
            Ok((events, _)) => events,
            Err(Errno::INTR) => return,
            Err(error) => panic!("the epoll set is valid, yet waiting on it failed: {error}"),
        };
        for event in events {
            match event.data.u64() {
                BELL => self.is_ringing.store(false, SeqCst),
                ALARM => {
                    let _timer = self.timer.lock();
                    self.alarm_at.store(Moment::MAX.0, SeqCst);
                }
                _ => {}
            }
        }
        self.poll(ready);
    }
}
