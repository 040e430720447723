//! Measures the round trip to another region, as the yardstick for transactions' waits and for the
//! node's cadence.
//!
//! It has a connection of its own, which no worker touches. So it shows the link and the injected
//! delay, and not how busy either node is.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::handshake::Purpose;
use super::{Peer, Peers, opening, queue};
use hopwire_machine::clock::{self, Alarm};
use hopwire_machine::tls::{self, Stream};

const PROBE_EVERY: Duration = Duration::from_millis(100);
const REDIAL_AFTER: Duration = Duration::from_secs(1);

pub async fn measure_forever(peers: Arc<Peers>) {
    // Taking the next such node spreads the echoing evenly.
    let is_distant = |&node: &NodeId| peers.peer(node).is_distant;
    loop {
        let target = peers.others().find(is_distant).or_else(|| peers.others().next());
        if let Some(target) = target {
            let Err(_) = measure(&peers, target).await;
        }
        tokio::time::sleep(REDIAL_AFTER).await;
    }
}

async fn measure(peers: &Peers, target: NodeId) -> io::Result<Infallible> {
    let address = peers.address(target);
    let (mut stream, _) = opening::connect(peers, target, &address, Purpose::Probe).await?;
    let (mut alarm, mut shortest) = (Alarm::new()?, Duration::MAX);
    loop {
        let sent = clock::now();
        send(&mut stream, peers.peer(target), &mut alarm).await?;
        stream.read_u8().await?;
        let round_trip = clock::now().since(sent);
        peers.metrics.link_round_trip_seconds.observe(round_trip.as_secs_f64());
        // A stall must not pass for distance.
        shortest = shortest.min(round_trip);
        peers.cadence.follow(shortest);
        alarm.sleep_until(sent + PROBE_EVERY).await;
    }
}

pub async fn echo(mut stream: Stream, peer: &Peer) -> io::Result<Infallible> {
    let mut alarm = Alarm::new()?;
    loop {
        stream.read_u8().await?;
        send(&mut stream, peer, &mut alarm).await?;
    }
}

async fn send(stream: &mut Stream, peer: &Peer, alarm: &mut Alarm) -> io::Result<()> {
    peer.machine.lock().check(tls::key_in(stream.certificates()).as_ref())?;
    if !peer.delay.is_zero() {
        alarm.sleep_until(queue::arrival(clock::now(), peer.delay)).await;
    }
    stream.write_u8(0).await?;
    stream.flush().await
}
