//! The machine's clocks, and a timer finer than the runtime's.

use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use hopwire_model::{Moment, Time};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Unlike `Instant`, this counts while the machine is suspended. Bounds on cluster time are
/// extrapolated from it, and would be wrong after a sleep that it had not seen.
pub fn now() -> Moment {
    Moment::default() + read(ClockId::Boottime)
}

/// Only a hint: it may be stepped either way.
pub fn wall() -> Time {
    Time::default() + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// CPU time of all this process's threads.
pub fn cpu_used() -> Duration {
    read(ClockId::ProcessCPUTime)
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("these clocks are never negative")
}

/// Wakes a task at a [`Moment`]. Tokio's timers round up to milliseconds, which would be added to
/// every injected link delay and every wait for the clock.
pub struct Alarm {
    timer: AsyncFd<OwnedFd>,
    set_for: Moment,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Boottime, flags)?;
        // SAFETY: an `OwnedFd` keeps its one descriptor open for as long as it lives.
        #[expect(unsafe_code)]
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { timer, set_for: Moment::MAX })
    }

    /// Ready once `deadline` has come and the runtime has looked at the sockets since the call
    /// that set it, so a caller whose deadline is always due cannot starve them.
    pub fn poll_at(&mut self, deadline: Moment, context: &mut Context<'_>) -> Poll<()> {
        loop {
            // Deadlines mostly recede. One early wake-up is cheaper than a system call each time.
            if deadline < self.set_for {
                self.set(deadline);
            }
            ready!(self.timer.poll_read_ready(context)).expect("the runtime is up").clear_ready();
            self.set_for = Moment::MAX;
            if deadline <= now() {
                return Poll::Ready(());
            }
        }
    }

    pub async fn sleep_until(&mut self, deadline: Moment) {
        std::future::poll_fn(|context| self.poll_at(deadline, context)).await;
    }

    /// Setting a timer also resets its count of expiries, so it never needs to be read.
    fn set(&mut self, deadline: Moment) {
        // Zero would disarm it.
        let at = Duration::from_nanos(deadline.0.max(1)).try_into().expect("a moment fits");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value: at };
        timerfd_settime(self.timer.get_ref(), TimerfdTimerFlags::ABSTIME, &setting)
            .expect("the timer and its setting are valid");
        self.set_for = deadline;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_alarm_rings_every_time_and_never_early() {
        let mut alarm = Alarm::new().unwrap();
        alarm.sleep_until(Moment(0)).await;
        for _ in 0..5 {
            let deadline = now() + Duration::from_micros(700);
            let abandoned = deadline - Duration::from_micros(600);
            let _ = std::future::poll_fn(|cx| Poll::Ready(alarm.poll_at(abandoned, cx))).await;
            alarm.sleep_until(deadline).await;
            assert!(now() >= deadline);
        }
    }
}
