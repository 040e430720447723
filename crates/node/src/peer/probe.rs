//! Measures the round trip to another region, as the yardstick for transactions' waits and
//! for the node's own rests.
//!
//! It has a connection of its own, so it never queues behind messages. It does share the injected
//! delay, and both nodes' event loops.

use std::convert::Infallible;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use hopwire_model::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::handshake::Purpose;
use super::{Network, connection, delay};
use crate::clock::{self, Alarm};
use crate::tls::Stream;

const PROBE_EVERY: Duration = Duration::from_millis(100);
const REDIAL_AFTER: Duration = Duration::from_secs(1);

pub async fn measure_forever(network: Rc<Network>) {
    // Taking the next such node spreads the echoing evenly.
    let nodes = || network.config.topology().nodes();
    let mut following = nodes().skip(usize::from(network.me.0)).chain(nodes());
    let target = following.find(|&node| network.is_distant(node));
    let target = target.expect("the directory spans the regions");
    loop {
        let Err(_) = measure(target, &network).await;
        tokio::time::sleep(REDIAL_AFTER).await;
    }
}

async fn measure(target: NodeId, network: &Network) -> io::Result<Infallible> {
    let (mut stream, _) =
        connection::connect(target, &network.address(target), Purpose::Probe, network).await?;
    let mut alarm = Alarm::new()?;
    loop {
        let sent = clock::now();
        send(&mut stream, network.delay_to(target), &mut alarm).await?;
        stream.read_u8().await?;
        let round_trip = clock::now().since(sent);
        network.metrics.link_round_trip_seconds.observe(round_trip.as_secs_f64());
        network.metrics.usual_round_trip.observe(round_trip);
        alarm.sleep_until(sent + PROBE_EVERY).await;
    }
}

pub async fn echo(mut stream: Stream, delay: Duration) -> io::Result<Infallible> {
    let mut alarm = Alarm::new()?;
    loop {
        stream.read_u8().await?;
        send(&mut stream, delay, &mut alarm).await?;
    }
}

async fn send(stream: &mut Stream, delay: Duration, alarm: &mut Alarm) -> io::Result<()> {
    if !delay.is_zero() {
        alarm.sleep_until(delay::arrival(delay)).await;
    }
    stream.write_u8(0).await?;
    stream.flush().await
}
