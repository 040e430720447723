//! Tells a slow link from a silent node, by the bytes that arrive on the socket.
//!
//! HTTP/2 hands over only whole frames, and an answer or a ping's reply queues behind all that was
//! written before it. So on a slow link either can be long in coming while the node is never silent.

use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use hyper::rt::{Sleep, Timer};
use tokio::time::{Instant, sleep_until, timeout};

use crate::endpoint::lock;

/// A link that brings less is not busy. Replies to pings alone stay far below it.
const BUSY_BYTES_PER_SECOND: f64 = 1_000.0;
/// An answer that so much has overtaken is not waiting for the link.
const AHEAD_BYTES_MAX: u64 = 64 << 20;
/// How often a wait for the end of a frame looks whether that has come.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A read of this much is no reply to a ping.
const BULK_BYTES: usize = 500;
/// So long may a ping's reply queue behind the bulk of other connections. No longer, since behind a
/// balancer those may lead to another node.
const BEHIND_OTHERS_MAX: Duration = Duration::from_secs(5);
const FRAME_HEAD_BYTES: usize = 9;

/// What has come from one node, on the connection for requests or on one for watches. Clones share it.
#[derive(Clone, Default)]
pub struct Arrivals {
    counts: Arc<Mutex<Counts>>,
    /// When any connection to the node last brought a bulk of bytes.
    latest_bulk: Arc<Mutex<Option<Instant>>>,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    bytes: u64,
    latest: Option<Instant>,
    downloads: usize,
    /// The frame of which only a part has come: its number, and when the last of that came.
    unfinished: Option<(u64, Instant)>,
}

/// Finds where the frames of one HTTP/2 connection end.
#[derive(Default)]
struct Frames {
    ended: u64,
    /// Of the next frame. Its length is known once three bytes of it have been `read`.
    length: usize,
    read: usize,
}

impl Frames {
    fn pass(&mut self, mut bytes: &[u8]) {
        while let [first, ..] = bytes {
            let mut count = 1;
            match self.read {
                0..3 => self.length = self.length << 8 | usize::from(*first),
                _ => count = bytes.len().min(FRAME_HEAD_BYTES + self.length - self.read),
            }
            (self.read, bytes) = (self.read + count, &bytes[count..]);
            if self.read == FRAME_HEAD_BYTES + self.length {
                *self = Self { ended: self.ended + 1, ..Self::default() };
            }
        }
    }
}

/// Held from the head of a read's answer to the end of its body.
pub struct Download<'a>(&'a Arrivals);

impl Arrivals {
    /// For another connection over the same link.
    pub fn beside(&self) -> Self {
        Self { counts: Arc::default(), latest_bulk: self.latest_bulk.clone() }
    }

    pub fn note(&self, bytes: usize) {
        if bytes >= BULK_BYTES {
            *lock(&self.latest_bulk) = Some(Instant::now());
        }
        let mut counts = lock(&self.counts);
        counts.bytes += bytes as u64;
        counts.latest = Some(Instant::now());
    }

    /// To be given all that is read from one HTTP/2 connection, above TLS.
    pub fn follow_frames(&self) -> impl FnMut(&[u8]) + use<> {
        let (arrivals, mut frames) = (self.clone(), Frames::default());
        move |bytes| {
            frames.pass(bytes);
            lock(&arrivals.counts).unfinished =
                (frames.read > 0).then(|| (frames.ended, Instant::now()));
        }
    }

    pub fn begin_download(&self) -> Download<'_> {
        lock(&self.counts).downloads += 1;
        Download(self)
    }

    /// Gives the next part of an answer `wait` to come, and as long again whenever downloads have
    /// kept the link busy meanwhile.
    pub async fn wait_for<T>(&self, part: impl Future<Output = T>, wait: Duration) -> Option<T> {
        let (mut part, at_first) = (pin!(part), self.counts().bytes);
        loop {
            let before = self.counts().bytes;
            if let Ok(part) = timeout(wait, &mut part).await {
                return Some(part);
            }
            let Counts { bytes, downloads, .. } = self.counts();
            let is_busy = (bytes - before) as f64 > BUSY_BYTES_PER_SECOND * wait.as_secs_f64();
            if !is_busy || downloads == 0 || bytes - at_first > AHEAD_BYTES_MAX {
                return None;
            }
        }
    }

    /// Gives the next frame of a stream `wait` to come. If some frame is on its way by then, it may
    /// be that one, which gets the time to end. Those after it do not, or they would hide a dead stream.
    pub async fn wait_for_frame<T>(
        &self,
        frame: impl Future<Output = T>,
        wait: Duration,
    ) -> Option<T> {
        let mut frame = pin!(frame);
        if let Ok(frame) = timeout(wait, &mut frame).await {
            return Some(frame);
        }
        let (awaited, _) = self.counts().unfinished?;
        loop {
            let unfinished = self.counts().unfinished;
            let is_coming =
                unfinished.is_some_and(|(it, moved)| it == awaited && moved.elapsed() < wait);
            let frame = timeout(LOOK_EVERY, &mut frame).await.ok();
            if frame.is_some() || !is_coming {
                return frame;
            }
        }
    }

    fn counts(&self) -> Counts {
        *lock(&self.counts)
    }
}

impl Drop for Download<'_> {
    fn drop(&mut self) {
        lock(&self.0.counts).downloads -= 1;
    }
}

/// Hyper times a client's pings with this. Each arrival starts a sleep afresh.
impl Timer for Arrivals {
    fn sleep(&self, span: Duration) -> Pin<Box<dyn Sleep>> {
        let (arrivals, began) = (self.clone(), Instant::now());
        let mut since = began;
        Box::pin(Silence(Some(Box::pin(async move {
            loop {
                sleep_until(since + span).await;
                let own = arrivals.counts().latest;
                let may_be_queued = own.unwrap_or(began).elapsed() < BEHIND_OTHERS_MAX;
                match own.max(lock(&arrivals.latest_bulk).filter(|_| may_be_queued)) {
                    Some(latest) if latest > since => since = latest,
                    _ => return,
                }
            }
        }))))
    }

    fn sleep_until(&self, deadline: std::time::Instant) -> Pin<Box<dyn Sleep>> {
        self.sleep(deadline.saturating_duration_since(self.now()))
    }

    fn now(&self) -> std::time::Instant {
        Instant::now().into_std()
    }
}

/// `None` once it has ended, since Hyper may poll it again.
struct Silence(Option<Pin<Box<dyn Future<Output = ()> + Send + Sync>>>);

impl Sleep for Silence {}

impl Future for Silence {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if let Some(sleep) = &mut self.0 {
            ready!(sleep.as_mut().poll(context));
        }
        self.0 = None;
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long an answer that never comes is waited for, while so much arrives each second for 20 s.
    async fn seconds_waited(bytes: usize, has_download: bool) -> u64 {
        let (arrivals, began) = (Arrivals::default(), Instant::now());
        let (link, _download) = (arrivals.clone(), has_download.then(|| arrivals.begin_download()));
        tokio::spawn(async move {
            for _ in 0..20 {
                tokio::time::sleep(Duration::from_secs(1)).await;
                link.note(bytes);
            }
        });
        arrivals.wait_for(std::future::pending::<()>(), Duration::from_secs(6)).await;
        began.elapsed().as_secs()
    }

    /// How long a dead stream is waited for, while a byte of frames of that length comes each second.
    async fn seconds_behind_frames(length: u8, bytes: usize) -> u64 {
        let (arrivals, began) = (Arrivals::default(), Instant::now());
        let (mut follow, mut frame) = (arrivals.follow_frames(), vec![0, 0, length]);
        frame.resize(FRAME_HEAD_BYTES + usize::from(length), 7);
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(100)).await;
            for byte in frame.into_iter().cycle().take(bytes) {
                follow(&[byte]);
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        });
        arrivals.wait_for_frame(std::future::pending::<()>(), Duration::from_secs(20)).await;
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_waits_only_for_the_frame_that_is_on_its_way() {
        assert_eq!(seconds_behind_frames(1, 1_000).await, 20);
        assert_eq!(seconds_behind_frames(0, 1_000).await, 26);
        assert_eq!(seconds_behind_frames(91, 1_000).await, 99);
        assert_eq!(seconds_behind_frames(91, 31).await, 50);
    }

    #[test]
    fn frames_are_found_however_their_bytes_are_cut() {
        let bytes = [&[0, 1, 2][..], &[7; 6 + 258], &[0; 9], &[0, 0, 1, 7]].concat();
        for size in 1..=bytes.len() {
            let mut frames = Frames::default();
            bytes.chunks(size).for_each(|piece| frames.pass(piece));
            assert_eq!((frames.ended, frames.read), (2, 4));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_sleep_that_has_ended_stays_ended() {
        let (began, span) = (Instant::now(), Duration::from_secs(5));
        let mut sleep = Arrivals::default().sleep(span);
        sleep.as_mut().await;
        sleep.await;
        assert_eq!(began.elapsed().as_secs(), 5);
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_bulk_of_another_connection_excuses_silence_and_not_for_long() {
        for (bytes, seconds) in [(39, 1), (1_400, 5)] {
            let (arrivals, began) = (Arrivals::default(), Instant::now());
            let other = arrivals.beside();
            tokio::spawn(async move {
                loop {
                    tokio::time::sleep(Duration::from_millis(200)).await;
                    other.note(bytes);
                }
            });
            arrivals.sleep(Duration::from_secs(1)).await;
            assert_eq!(began.elapsed().as_secs(), seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_link_that_is_busy_with_downloads_prolongs_a_wait() {
        assert_eq!(seconds_waited(50_000, true).await, 30);
        assert_eq!(seconds_waited(50_000, false).await, 6);
        assert_eq!(seconds_waited(100, true).await, 6);
        assert_eq!(seconds_waited(20 << 20, true).await, 6);
    }
}
