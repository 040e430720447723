//! The tasks that dial, accept and read connections.
//!
//! [`connect`] and [`admit`] are the only places where a socket becomes a trusted stream.

use std::cell::Cell;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use hopwire_model::{Moment, NodeId};
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::sync::mpsc;
use tokio::task::{Id, spawn_local};
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use super::halves::{self, Reader};
use super::handshake::{self, Hello, ProcessId, Purpose, Refusal};
use super::link::{Connection, FarEnd};
use super::unproven::Unproven;
use super::{Network, probe};
use crate::listener::Listener;
use crate::tls::Stream;
use crate::{clock, frame};

const DIAL_TIMEOUT: Duration = Duration::from_millis(1500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Left to itself TCP backs off for minutes, and would stay silent long after a partition heals.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(3);
const KEEPALIVE_AFTER: Duration = Duration::from_secs(15);
/// Where a segment can be nearly as large as the receiver's window, TCP may wait for room for a whole
/// one that never comes, and trickle a window every 200 ms. No Ethernet has segments this large.
const SEGMENT_BYTES_MAX: u32 = 16_000;
const BACKOFF_MIN: Duration = Duration::from_millis(10);
const BACKOFF_MAX: Duration = Duration::from_millis(250);
/// About once a minute, at the longest backoff.
const DIALS_PER_WARNING: u32 = 240;
const DIAL_AHEAD_EVERY: Duration = Duration::from_millis(10);
const CALL_AGAIN_AFTER: Duration = Duration::from_millis(500);
const READ_BYTES: usize = 64 << 10;

/// What these tasks tell [`super::Peers`]. It takes all of them on every turn, on the same thread,
/// so they cannot pile up.
pub enum Notice<M> {
    Opened {
        node: NodeId,
        connection: Connection,
    },
    Message {
        from: NodeId,
        connection: Id,
        message: M,
    },
    Closed {
        node: NodeId,
        connection: Id,
        cause: io::Error,
    },
    DialFailed(NodeId),
    /// The pause after a dial is over.
    MayDial(NodeId),
    /// Messages for this node are to be expected.
    Likely(NodeId),
}

pub type Notices<M> = mpsc::UnboundedSender<Notice<M>>;

pub async fn dial<M: DeserializeOwned + 'static>(
    node: NodeId,
    failures: u32,
    network: Rc<Network>,
    notices: Notices<M>,
) {
    let address = network.address(node);
    match connect(node, &address, Purpose::Messages, &network).await {
        Ok((stream, process)) => {
            let far_end = FarEnd { address, process, seated_in: Default::default() };
            spawn_local(carry(stream, node, far_end, network, notices.clone()));
        }
        Err(cause) => {
            // Nodes start in any order, so the first few failures are no news.
            if failures % DIALS_PER_WARNING == 8 {
                warn!(%node, %address, %cause, "cannot reach a node");
            }
            let _ = notices.send(Notice::DialFailed(node));
        }
    }
    sleep(BACKOFF_MAX.min(BACKOFF_MIN * 2_u32.pow(failures.min(8)))).await;
    let _ = notices.send(Notice::MayDial(node));
}

/// Has the nodes that this one is likely to work with dialled, one by one. Otherwise the first
/// burst of work would wait for thousands of handshakes. One that is not up yet will dial us.
pub async fn dial_ahead<M>(network: Rc<Network>, notices: Notices<M>) {
    let (me, topology) = (network.me, network.config.topology());
    let leads = |node| topology.preferred_leader(node) == node;
    let is_likely = |&node: &NodeId| node.replica() == me.replica() || leads(node) || leads(me);
    // Each starts after itself, so that no node is dialled by all at once.
    let (earlier, later) =
        (topology.nodes().filter(|&node| node < me), topology.nodes().filter(|&node| node > me));
    for node in later.chain(earlier).filter(is_likely) {
        sleep(DIAL_AHEAD_EVERY).await;
        let _ = notices.send(Notice::Likely(node));
    }
    if me.controller().is_some() {
        return;
    }
    loop {
        sleep(CALL_AGAIN_AFTER).await;
        for node in topology.nodes().filter(|&node| node != me && network.keeps_calling.get()) {
            sleep(DIAL_AHEAD_EVERY).await;
            let _ = notices.send(Notice::Likely(node));
        }
    }
}

pub async fn connect(
    node: NodeId,
    address: &str,
    purpose: Purpose,
    network: &Network,
) -> io::Result<(Stream, ProcessId)> {
    let socket = timeout(DIAL_TIMEOUT, open_socket(address)).await??;
    tune(&socket)?;
    let mut stream = match &network.tls {
        Some(tls) => timeout(HANDSHAKE_TIMEOUT, tls.dial(node, socket)).await??,
        None => Box::new(socket),
    };
    let me = (network.me, network.process);
    let hello = Hello::new(&network.config, me, network.seated_in(), node, purpose);
    let greeting = handshake::greet(&mut stream, &hello, &network.config);
    let process = timeout(HANDSHAKE_TIMEOUT, greeting).await??;
    Ok((stream, process))
}

/// The size of a segment is agreed as the connection opens, and holds for both directions.
async fn open_socket(address: &str) -> io::Result<TcpStream> {
    let mut outcome = Err(io::Error::new(ErrorKind::NotFound, "the name has no address"));
    for target in lookup_host(address).await? {
        let socket = if target.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() };
        let Ok(socket) = socket else { continue };
        SockRef::from(&socket).set_tcp_mss(SEGMENT_BYTES_MAX)?;
        outcome = socket.connect(target).await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

pub async fn accept_all<M: DeserializeOwned + 'static>(
    listener: Listener,
    network: Rc<Network>,
    notices: Notices<M>,
) {
    let mut unproven = Unproven::default();
    loop {
        let is_full = listener.is_full();
        let make_way = async {
            if is_full {
                unproven.dismiss_one().await;
            }
            std::future::pending::<Infallible>().await
        };
        let (socket, place) = tokio::select! {
            biased;
            accepted = listener.accept() => accepted,
            never = make_way => match never {},
        };
        let Ok(address) = socket.peer_addr() else { continue };
        let dismissed = unproven.enter(address.ip());
        let (network, notices) = (network.clone(), notices.clone());
        spawn_local(async move {
            let admitted = tokio::select! {
                biased;
                admitted = admit(socket, &network) => admitted,
                _ = dismissed => Err(ErrorKind::ConnectionAborted.into()),
            };
            drop(place);
            match admitted {
                Ok((stream, hello @ Hello { purpose: Purpose::Messages, .. })) => {
                    let Hello { from, address, process, seated_in, .. } = hello;
                    let far_end = FarEnd { address: address.into(), process, seated_in };
                    carry(stream, from, far_end, network, notices).await;
                }
                Ok((_, Hello { purpose: Purpose::Identify, .. })) => {}
                Ok((stream, Hello { purpose: Purpose::Probe, from, .. })) => {
                    let _ = probe::echo(stream, network.delay_to(from)).await;
                }
                // The caller is told why, and it is the one that warns.
                Err(cause) => debug!(%cause, "turned a connection away"),
            }
        });
    }
}

async fn admit(socket: TcpStream, network: &Network) -> io::Result<(Stream, Hello)> {
    tune(&socket)?;
    let mut stream = match &network.tls {
        Some(tls) => timeout(HANDSHAKE_TIMEOUT, tls.accept_peer(socket)).await??,
        None => Box::new(socket),
    };
    let (me, check) =
        ((network.me, network.process), async |hello: &Hello| check_caller(hello, network).await);
    let answer = handshake::answer(&mut stream, me, &network.config, check);
    let hello = timeout(HANDSHAKE_TIMEOUT, answer).await??;
    if !stream.may_be(hello.from, network.config.cluster_id) {
        warn!(claimed = %hello.from, "turned away a node whose certificate is for another seat");
        return Err(ErrorKind::PermissionDenied.into());
    }
    Ok((stream, hello))
}

/// Only a connection for messages is checked by a call back, so no call back causes another.
async fn check_caller(hello: &Hello, network: &Network) -> Result<(), Refusal> {
    if hello.purpose != Purpose::Identify {
        network.check_seat(hello.from, &hello.address, hello.seated_in)?;
    }
    if hello.purpose != Purpose::Messages {
        return Ok(());
    }
    match connect(hello.from, &hello.address, Purpose::Identify, network).await {
        Ok((_, process)) if process == hello.process => Ok(()),
        Ok(_) => Err(Refusal::Replaced),
        Err(_) => Err(Refusal::NotAtAddress),
    }
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    // Every 10 s BBR holds a connection to four packets a round trip, to measure the link afresh.
    // Where even Reno is not allowed, that is only slower.
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        let _ = socket.set_tcp_congestion(b"reno");
    }
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_AFTER);
    socket.set_tcp_keepalive(&keepalive.with_interval(UNACKNOWLEDGED_TIMEOUT))
}

/// Hands the writing half to the link, and reads the other until it ends.
async fn carry<M: DeserializeOwned>(
    stream: Stream,
    node: NodeId,
    far_end: FarEnd,
    network: Rc<Network>,
    notices: Notices<M>,
) {
    let id = tokio::task::id();
    let (reader, writer) = halves::split(stream);
    let connection = Connection::new(id, far_end, writer);
    // Of two that were dialled at once, the higher node takes to the one that the lower uses.
    let heard_at = (node < network.me).then(|| connection.favoured_at.clone());
    let _ = notices.send(Notice::Opened { node, connection });
    let Err(cause) = read_messages(reader, node, heard_at, &notices).await;
    if cause.kind() == ErrorKind::InvalidData {
        warn!(%node, %cause, "closing a connection that carried garbage");
    }
    // News of a death travels no faster than any other.
    sleep(network.delay_to(node)).await;
    let _ = notices.send(Notice::Closed { node, connection: id, cause });
}

async fn read_messages<M: DeserializeOwned>(
    mut reader: Reader,
    from: NodeId,
    heard_at: Option<Rc<Cell<Moment>>>,
    notices: &Notices<M>,
) -> io::Result<Infallible> {
    let (mut buffer, connection) = (BytesMut::new(), tokio::task::id());
    loop {
        buffer.reserve(READ_BYTES);
        if reader.read_buf(&mut buffer).await? == 0 {
            return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the other end"));
        }
        reader.delay_acknowledgements();
        if let Some(heard_at) = &heard_at {
            heard_at.set(clock::now());
        }
        let has_grown = buffer.capacity() > 4 * READ_BYTES;
        while let Some((message, taken)) = frame::decode_first(&buffer)? {
            buffer.advance(taken);
            let _ = notices.send(Notice::Message { from, connection, message });
        }
        if has_grown && buffer.is_empty() {
            buffer = BytesMut::new();
        }
    }
}
