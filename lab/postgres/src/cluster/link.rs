//! The distance between regions: a TCP proxy that delays every byte, both ways.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

const READ_BYTES_MAX: usize = 16 << 10;
/// Bounds memory, far above what a link has in flight.
const READS_IN_FLIGHT_MAX: usize = 16_384;

pub struct Link {
    pub port: u16,
    listening: JoinHandle<()>,
}

impl Link {
    pub async fn open(to_port: u16, delay: Duration) -> io::Result<Self> {
        let listener = TcpListener::bind(("127.0.0.1", 0)).await?;
        let port = listener.local_addr()?.port();
        let listening = tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(join(caller, to_port, delay));
            }
        });
        Ok(Self { port, listening })
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.listening.abort();
    }
}

async fn join(caller: TcpStream, to_port: u16, delay: Duration) -> io::Result<()> {
    let callee = TcpStream::connect(("127.0.0.1", to_port)).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let (from_caller, to_caller) = caller.into_split();
    let (from_callee, to_callee) = callee.into_split();
    tokio::try_join!(carry(from_caller, to_callee, delay), carry(from_callee, to_caller, delay))?;
    Ok(())
}

/// Reads on while earlier bytes wait, so that it adds delay without limiting the rate.
async fn carry(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay: Duration) -> io::Result<()> {
    let (departures, mut arrivals) = mpsc::channel(READS_IN_FLIGHT_MAX);
    let read = async move {
        let mut buffer = vec![0; READ_BYTES_MAX];
        while let length @ 1.. = from.read(&mut buffer).await? {
            // It fails only once writing has, which ends both.
            let _ = departures.send((Instant::now() + delay, buffer[..length].to_vec())).await;
        }
        io::Result::Ok(())
    };
    let write = async move {
        while let Some((due, bytes)) = arrivals.recv().await {
            sleep_until(due).await;
            to.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::try_join!(read, write).map(drop)
}
