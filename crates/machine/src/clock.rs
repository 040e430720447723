//! The machine's clocks, and a timer finer than the runtime's.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime};

use hopwire_model::{Moment, Time};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Bounds on cluster time are extrapolated from this, so it must keep its rate and never stand
/// still. NTP slews every clock but the raw one, by far more than the drift limit, and the raw one
/// stops while the machine is suspended. So this is the raw clock plus the time suspended.
pub fn now() -> Moment {
    Moment(raw_nanos().saturating_add(nanos_suspended()).max(0) as u64)
}

/// The two clocks are slewed alike, and differ only by this. The time between reading them makes
/// each difference a little too small, so the largest is the best, and it never goes back.
///
/// They are read again only once the coarse wall clock has moved, which costs a tenth as much to
/// read. Linux moves that when the machine resumes, before any process runs.
fn nanos_suspended() -> i64 {
    static LARGEST: AtomicI64 = AtomicI64::new(i64::MIN);
    static READ_AT: AtomicI64 = AtomicI64::new(i64::MIN);
    let wall = nanos(ClockId::RealtimeCoarse);
    if READ_AT.load(Ordering::Acquire) == wall {
        return LARGEST.load(Ordering::Acquire);
    }
    loop {
        let difference = nanos(ClockId::Boottime) - nanos(ClockId::Monotonic);
        let largest = LARGEST.load(Ordering::Acquire);
        if difference <= largest {
            READ_AT.store(wall, Ordering::Release);
            return largest;
        }
        // It has just woken. Look again, in case this thread was preempted between the two.
        LARGEST.fetch_max(difference, Ordering::AcqRel);
    }
}

/// Through the C library, which costs no more, so that a test can make it stand still.
#[expect(unsafe_code)]
fn raw_nanos() -> i64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to `time`, which outlives the call.
    let status = unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC_RAW, &raw mut time) };
    assert_eq!(status, 0, "every Linux has the raw clock");
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

fn nanos(clock: ClockId) -> i64 {
    let Timespec { tv_sec, tv_nsec } = clock_gettime(clock);
    tv_sec * 1_000_000_000 + tv_nsec
}

/// Only a hint: it may be stepped either way.
pub fn wall() -> Time {
    as_time(SystemTime::now())
}

pub fn as_date(time: Time) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + time.since(Time(0)))
}

pub fn as_time(time: SystemTime) -> Time {
    Time::default() + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

/// CPU time of all this process's threads.
pub fn cpu_used() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is never negative")
}

/// Becomes readable at a [`Moment`], to the microsecond.
pub struct Timer(OwnedFd);

impl Timer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        Ok(Self(timerfd_create(TimerfdClockId::Boottime, flags)?))
    }

    /// Setting a timer also resets its count of expiries, so it never needs to be read.
    ///
    /// No timer runs on the raw clock, so it is given a span. One that is slewed fast rings early,
    /// and must be set again for the rest.
    pub fn set(&self, deadline: Moment) {
        // Zero would disarm it.
        let span = deadline.since(now()).max(Duration::from_nanos(1));
        let it_value = span.try_into().expect("a moment fits");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)
            .expect("the timer and its setting are valid");
    }
}

impl AsFd for Timer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl AsRawFd for Timer {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

/// A [`Timer`] for a task. Tokio's own round up to milliseconds.
pub struct Alarm(AsyncFd<Timer>);

impl Alarm {
    pub fn new() -> io::Result<Self> {
        // SAFETY: a `Timer` keeps its one descriptor open for as long as it lives.
        #[expect(unsafe_code)]
        let timer = unsafe { AsyncFd::register_with_interest(Timer::new()?, Interest::READABLE) }?;
        Ok(Self(timer))
    }

    pub async fn sleep_until(&mut self, deadline: Moment) {
        while now() < deadline {
            self.0.get_ref().set(deadline);
            self.0.readable().await.expect("the runtime is up").clear_ready();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_never_goes_back_on_any_thread() {
        let latest = std::sync::Mutex::new(now());
        let look = || {
            let mut latest = latest.lock().unwrap();
            let earlier = std::mem::replace(&mut *latest, now());
            assert!(earlier <= *latest);
        };
        std::thread::scope(|threads| {
            (0..4).for_each(|_| drop(threads.spawn(|| (0..100_000).for_each(|_| look()))));
        });
    }

    #[tokio::test]
    async fn an_alarm_rings_every_time_and_never_early() {
        let mut alarm = Alarm::new().unwrap();
        alarm.sleep_until(Moment(0)).await;
        for _ in 0..5 {
            let deadline = now() + Duration::from_micros(700);
            alarm.sleep_until(deadline).await;
            assert!(now() >= deadline);
        }
    }
}
