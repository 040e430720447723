//! The HTTP/2 connections that carry a node's watches.
//!
//! A watch never ends, and a proxy allows about a hundred streams on a connection. So watches keep off
//! the connection that requests use, and fill as many of their own as they need.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use hyper::rt::Timer;
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::arrivals::Arrivals;
use crate::endpoint::{Driver, Endpoint, Sender, lock};

/// Hyper does not say when a peer's settings have come.
const LOOK_EVERY: Duration = Duration::from_millis(2);

/// One connection. Each of its watches holds it once, and it closes with the last of them.
pub struct Carrier {
    pub sender: Sender,
    pub arrivals: Arrivals,
    driver: Arc<Mutex<Driver>>,
}

#[derive(Default)]
pub struct Carriers {
    open: Vec<Weak<Carrier>>,
    /// Of the last attempt to connect, and when that was.
    failure: Option<(Instant, Error)>,
}

impl Carrier {
    /// The peer's limit, which is zero until it has been heard.
    fn streams_max(&self) -> usize {
        lock(&self.driver).current_max_send_streams()
    }
}

impl Endpoint {
    /// A place for one watch. `None` if it has to go by HTTP/1.1.
    /// Watches that queue behind an attempt to connect share its failure.
    pub async fn carrier(&self, silence: Duration) -> Result<Option<Arc<Carrier>>, Error> {
        let queued = Instant::now();
        let mut carriers = self.carriers.lock().await;
        if self.needs_http1() {
            return Ok(None);
        }
        carriers.open.retain(|it| it.upgrade().is_some_and(|it| !it.sender.is_closed()));
        // The count includes the place that is being asked for.
        let has_room = |it: &Arc<Carrier>| Arc::strong_count(it) <= it.streams_max();
        if let Some(carrier) = carriers.open.iter().filter_map(Weak::upgrade).find(has_room) {
            return Ok(Some(carrier));
        }
        if let Some((_, error)) = carriers.failure.as_ref().filter(|(at, _)| *at > queued) {
            return Err(error.clone());
        }
        let opened = self.open_carrier(silence).await;
        carriers.failure = opened.as_ref().err().map(|error| (Instant::now(), error.clone()));
        carriers.open.extend(opened.iter().flatten().map(Arc::downgrade));
        opened
    }

    async fn open_carrier(&self, silence: Duration) -> Result<Option<Arc<Carrier>>, Error> {
        let arrivals = self.arrivals.beside();
        let (sender, driver) = self.shake_hands(&arrivals, 0, silence).await?;
        let driver = Arc::new(Mutex::new(driver));
        let driven = driver.clone();
        tokio::spawn(std::future::poll_fn(move |context| {
            std::pin::Pin::new(&mut *lock(&driven)).poll(context)
        }));
        let carrier = Carrier { sender, arrivals, driver };
        let mut silent = carrier.arrivals.sleep(silence);
        while carrier.streams_max() == 0 {
            let is_closed = carrier.sender.is_closed();
            if self.needs_http1() {
                return Ok(None);
            } else if is_closed {
                return Err(self.unreachable("it closed the connection"));
            }
            tokio::select! {
                () = &mut silent => return Err(self.unreachable("it allows no stream, or is silent")),
                () = sleep(LOOK_EVERY) => {}
            }
        }
        Ok(Some(Arc::new(carrier)))
    }
}
