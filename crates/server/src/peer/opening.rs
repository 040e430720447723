//! The tasks that dial and accept connections.
//!
//! [`connect`] and [`admit`] are the only places where a socket becomes a trusted stream.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::NodeId;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use super::handshake::{self, Hello, ProcessId, Purpose, Refusal, Verdict};
use super::unproven::Unproven;
use super::{Peers, Route, inquiry, lending, probe};
use crate::listener::Listener;
use hopwire_machine::tls::Stream;

const DIAL_TIMEOUT: Duration = Duration::from_millis(1500);
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The caller waits for this within its handshake.
const CALL_BACK_TIMEOUT: Duration = Duration::from_secs(2);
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

pub async fn dial(peers: Arc<Peers>, route: Route, failures: u32) {
    let address = peers.address(route.node);
    let connected = connect(&peers, route.node, &address, Purpose::Messages(route.channel)).await;
    let adopt = |(stream, process)| peers.adopt(stream, route, address.clone(), process);
    if let Err(cause) = connected.and_then(adopt) {
        // Nodes start in any order, so the first few failures are no news.
        if failures % DIALS_PER_WARNING == 8 {
            warn!(node = peers.peer(route.node).name, %address, %cause, "cannot reach a node");
            advise_on_a_move(&peers, route.node, &cause);
        }
        peers.handle_failed_dial(route);
    }
    sleep(BACKOFF_MAX.min(BACKOFF_MIN * 2_u32.pow(failures.min(8)))).await;
    peers.link(route).outlet.lock().is_dialling = false;
    peers.flush_soon(route);
}

/// The other nodes' files do not name a node that joined, so their operator has no line there to edit.
fn advise_on_a_move(peers: &Peers, refuser: NodeId, cause: &io::Error) {
    let refusal = cause.get_ref().and_then(|it| it.downcast_ref());
    if refusal == Some(&Refusal::Elsewhere) && !peers.config.is_founder(peers.me) {
        warn!(
            "if this node has moved and is no copy, put this table in the cluster.toml of {}, and restart that node:\n{}",
            peers.peer(refuser).name,
            peers.config.node(peers.me).to_joined_table()
        );
    }
}

pub async fn connect(
    peers: &Peers,
    node: NodeId,
    address: &str,
    purpose: Purpose,
) -> io::Result<(Stream, ProcessId)> {
    peers.await_first_inquiry().await;
    let (stream, process, verdict) = greet(peers, node, address, purpose).await?;
    match verdict {
        Err(Refusal::Retired) => peers.handle_retirement(),
        Err(Refusal::Requires(protocol)) => peers.require(protocol),
        _ => {}
    }
    Ok(verdict.map(|()| (stream, process))?)
}

pub async fn greet(
    peers: &Peers,
    node: NodeId,
    address: &str,
    purpose: Purpose,
) -> io::Result<(Stream, ProcessId, Verdict)> {
    let targets = peers.resolver.resolve(address).await?;
    let socket = timeout(DIAL_TIMEOUT, open_socket(targets)).await??;
    tune(&socket)?;
    let mut stream = match &peers.tls {
        Some(tls) => timeout(HANDSHAKE_TIMEOUT, tls.dial(socket)).await??,
        None => Box::new(socket),
    };
    peers.check_machine(node, stream.certificates()).map_err(|refusal| {
        let reason = match refusal {
            Refusal::Uncertified => {
                "its certificate has expired, and this node has lost its catalog"
            }
            Refusal::SaidToBeBarred => "another node says that it is revoked or retired",
            _ => "the machine there does not have that node's key",
        };
        io::Error::new(ErrorKind::PermissionDenied, reason)
    })?;
    let hello = Hello::new(&peers.config, (peers.me, peers.process), node, purpose);
    let greeting = handshake::greet(&mut stream, &hello, &peers.config);
    let (process, verdict) = timeout(HANDSHAKE_TIMEOUT, greeting).await??;
    Ok((stream, process, verdict))
}

/// Consensus needs each node to be one process. A copy of its key and configuration would pass for it, so
/// the node's listed address is asked who is there. A caller that has moved must also be where it says.
async fn call_back(peers: &Peers, hello: Hello) -> Verdict {
    let (from, address, process) = (hello.from, hello.address.as_str(), hello.process);
    let listed = peers.address(from);
    let has_moved = *listed != *address;
    if !has_moved && *peers.peer(from).process.lock() == Some(process) {
        return Ok(());
    }
    let process_at = async |address: Option<&str>| {
        let greeting = greet(peers, from, address?, Purpose::CallBack);
        Some(timeout(CALL_BACK_TIMEOUT, greeting).await.ok()?.ok()?.1)
    };
    let (found, former) =
        tokio::join!(process_at(Some(address)), process_at(has_moved.then_some(&listed)));
    if [found, former].into_iter().flatten().any(|it| it != process) {
        return Err(Refusal::Elsewhere);
    }
    found.ok_or(Refusal::NoCallBack)?;
    if has_moved {
        peers.note_move(&hello)?;
    }
    Ok(())
}

/// The size of a segment is agreed as the connection opens, and holds for both directions.
async fn open_socket(targets: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut outcome = Err(io::Error::new(ErrorKind::NotFound, "the name has no address"));
    for target in targets {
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

pub async fn accept_all(peers: Arc<Peers>, listener: Listener) {
    let mut unproven = Unproven::default();
    loop {
        if listener.is_full() {
            unproven.dismiss_one().await;
        }
        let (socket, place) = listener.accept().await;
        let Ok(from) = socket.peer_addr() else { continue };
        let (peers, dismissed) = (peers.clone(), unproven.enter(from.ip()));
        tokio::spawn(async move {
            let admitted = tokio::select! {
                admitted = admit(&peers, socket) => admitted,
                _ = dismissed => return,
            };
            drop(place);
            // The caller is told why, and it is the one that warns.
            let turned_away = |cause: &_| debug!(%cause, "turned a connection away");
            let Ok((stream, hello)) = admitted.inspect_err(turned_away) else { return };
            match hello.purpose {
                Purpose::Messages(channel) => {
                    let (route, address) =
                        (Route { node: hello.from, channel }, hello.address.into());
                    drop(
                        peers.adopt(stream, route, address, hello.process).inspect_err(turned_away),
                    );
                }
                Purpose::Probe => drop(probe::echo(stream, peers.peer(hello.from)).await),
                Purpose::Lend => {
                    drop(lending::borrow(&peers, hello.from, stream).await.inspect_err(turned_away))
                }
                Purpose::Inquire => drop(inquiry::answer(&peers, stream).await),
                Purpose::CallBack => {}
            }
        });
    }
}

async fn admit(peers: &Peers, socket: TcpStream) -> io::Result<(Stream, Hello)> {
    tune(&socket)?;
    let mut stream = match &peers.tls {
        Some(tls) => timeout(HANDSHAKE_TIMEOUT, tls.accept_peer(socket)).await??,
        None => Box::new(socket),
    };
    let certificates = stream.certificates().to_vec();
    let judge = |hello: &Hello| peers.check_caller(hello, &certificates);
    let confirm = async |hello: Hello| match hello.purpose {
        // It will speak for no node.
        Purpose::Lend | Purpose::Inquire => Ok(()),
        _ => {
            peers.await_first_inquiry().await;
            peers.check_machine(hello.from, &certificates)?;
            call_back(peers, hello).await
        }
    };
    let me = (peers.me, peers.process);
    let answer = handshake::answer(&mut stream, me, &peers.config, judge, confirm);
    let hello = timeout(HANDSHAKE_TIMEOUT, answer).await??;
    Ok((stream, hello))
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
