//! A listening socket that survives a flood of connections.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tracing::warn;

use hopwire_machine::NodeError;

const BACKLOG: u32 = 4096;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

pub struct Listener {
    socket: TcpListener,
    places: Arc<Semaphore>,
}

impl Listener {
    /// While `places` connections hold their permits, further ones wait in the kernel's backlog.
    pub fn bind(host: &str, port: u16, places: usize) -> Result<Self, NodeError> {
        let address = format!("{host}:{port}");
        let socket = listen(host, port).map_err(|cause| match cause.kind() {
            ErrorKind::AddrInUse => NodeError::PortInUse(address),
            _ => NodeError::Listen { address, cause },
        })?;
        Ok(Self { socket, places: Arc::new(Semaphore::new(places)) })
    }

    pub async fn accept(&self) -> (TcpStream, OwnedSemaphorePermit) {
        let place = self.places.clone().acquire_owned().await.expect("it is never closed");
        loop {
            match self.socket.accept().await {
                Ok((stream, _)) => return (stream, place),
                // Usually there are no descriptors left. Trying again at once would spin.
                Err(error) => {
                    warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(PAUSE_AFTER_ERROR).await;
                }
            }
        }
    }

    /// Whether [`Self::accept`] would wait for a connection to end.
    pub fn is_full(&self) -> bool {
        self.places.available_permits() == 0
    }

    pub fn move_to(self, runtime: &Handle) -> io::Result<Self> {
        let (socket, _entered) = (self.socket.into_std()?, runtime.enter());
        Ok(Self { socket: TcpListener::from_std(socket)?, places: self.places })
    }

    #[cfg(test)]
    pub fn port(&self) -> u16 {
        self.socket.local_addr().unwrap().port()
    }
}

fn listen(host: &str, port: u16) -> io::Result<TcpListener> {
    // Of a name's addresses, IPv4 is the one that every client tries.
    let address = (host, port).to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    let address = address.ok_or(ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_port_in_use_is_named() {
        let first = Listener::bind("127.0.0.1", 0, 1).unwrap();
        let second = Listener::bind("127.0.0.1", first.port(), 1);
        let address = format!("127.0.0.1:{}", first.port());
        assert!(matches!(second, Err(NodeError::PortInUse(named)) if named == address));
    }
}
