//! Loopback ports that stay free until a node binds them, and again while it is down.
//!
//! A port that the kernel picks would not: it comes from the range that outgoing connections use,
//! and any of them may take it. So ports come from outside that range. To keep other clusters
//! away, we hold the *UDP* port of the same number: a lock that needs no file, leaves TCP free
//! for the node, and ends with its holder.

use std::fs;
use std::net::{Ipv4Addr, UdpSocket};
use std::ops::RangeInclusive;

use hopwire_machine::config::NodeAddress;
use tokio::net::TcpSocket;

use crate::LocalError;

pub(crate) const HOST: &str = "127.0.0.1";
/// Above the ports where services are usually found.
const LOWEST_PORT: u16 = 10_000;

/// One node's ports: an even one for clients, and the next for its peers.
#[derive(Debug)]
pub struct PortPair {
    http: u16,
    _lock: UdpSocket,
}

impl PortPair {
    pub fn reserve_any() -> Result<Self, LocalError> {
        let ephemeral = ephemeral_range();
        let (risky, mut safe): (Vec<u16>, Vec<u16>) = (LOWEST_PORT..u16::MAX)
            .step_by(2)
            .partition(|&port| ephemeral.contains(&port) || ephemeral.contains(&(port + 1)));
        // From a random place, so that a stopped cluster's ports are likely to wait for it.
        let start = rand::random_range(0..=safe.len());
        safe.rotate_left(start);
        safe.into_iter().chain(risky).find_map(Self::reserve).ok_or(LocalError::NoPorts)
    }

    /// The same ports as before, if they are still free.
    pub(crate) fn reserve_again(address: &NodeAddress) -> Option<Self> {
        Self::reserve(address.http_socket().ok()?.1)
            .filter(|pair| pair.address().peer == address.peer)
    }

    pub fn http_port(&self) -> u16 {
        self.http
    }

    pub fn address(&self) -> NodeAddress {
        NodeAddress::new(HOST, self.http + 1, self.http)
    }

    fn reserve(http: u16) -> Option<Self> {
        let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, http)).ok()?;
        (is_free(http) && is_free(http.checked_add(1)?)).then_some(Self { http, _lock: lock })
    }
}

/// It binds and does not listen. A child that another thread is starting holds a copy of every
/// socket for a moment, and a copy that listened would keep the node from its port.
fn is_free(port: u16) -> bool {
    let bind = |socket: TcpSocket| {
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())
    };
    TcpSocket::new_v4().and_then(bind).is_ok()
}

fn ephemeral_range() -> RangeInclusive<u16> {
    let configured = || {
        let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
        let mut bounds = text.split_whitespace().map(str::parse);
        Some(bounds.next()?.ok()?..=bounds.next()?.ok()?)
    };
    configured().unwrap_or(32_768..=u16::MAX)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_pair_is_withheld_from_others_but_not_from_its_node() {
        let pair = PortPair::reserve_any().unwrap();
        let address = pair.address();
        assert!(PortPair::reserve_again(&address).is_none());
        TcpListener::bind((HOST, pair.http_port())).unwrap();
        drop(pair);
        assert!(PortPair::reserve_again(&address).is_some());
    }

    #[test]
    fn a_pair_is_given_up_when_a_stranger_listens_on_it() {
        let address = PortPair::reserve_any().unwrap().address();
        let _stranger = TcpListener::bind(&address.peer).unwrap();
        assert!(PortPair::reserve_again(&address).is_none());
    }
}
