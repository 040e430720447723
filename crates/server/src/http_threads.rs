//! The threads that serve clients: their sockets, TLS, HTTP, JSON and tokens.
//!
//! They are apart from the workers, so no flood of requests can keep a peer's message waiting. Each
//! has a runtime of its own, and a connection stays on one: its streams share a lock and a socket,
//! and gain nothing from being stolen by other threads.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};

use crate::batching::Cadence;
use crate::host::Host;
use crate::pool::Pool;
use hopwire_machine::clock;

/// How long all the workers may be stuck before clients are left to notice.
const STALL: Duration = Duration::from_millis(250);

/// Each connection holds a reference to its thread's handle, and so is counted.
#[derive(Clone)]
pub struct HttpThreads(Arc<[Arc<Handle>]>);

impl HttpThreads {
    /// They end when the pool stops.
    pub fn start(count: usize, host: &Arc<Host>) -> io::Result<Self> {
        let start = |number| {
            let (mut builder, cadence) = (Builder::new_current_thread(), host.cadence.clone());
            let runtime = builder.enable_all().on_thread_park(move || rest(&cadence)).build()?;
            let (handle, host) = (runtime.handle().clone(), host.clone());
            thread::Builder::new().name("http".into()).spawn(move || {
                let delivery = host.answers.deliver_forever(number);
                runtime.block_on(async {
                    tokio::select! {
                        () = delivery => {}
                        () = stall_with(&host.pool) => {}
                    }
                });
                runtime.shutdown_background();
            })?;
            Ok(Arc::new(handle))
        };
        (0..count).map(start).collect::<io::Result<_>>().map(Self)
    }

    #[cfg(test)]
    pub fn current() -> Self {
        Self([Arc::new(Handle::current())].into())
    }

    /// The one that accepts connections.
    pub fn first(&self) -> &Handle {
        &self.0[0]
    }

    /// Moves the connection to the thread that has fewest, and serves it there.
    pub fn serve<F: Future<Output = ()> + Send>(
        &self,
        socket: TcpStream,
        serve: impl FnOnce(TcpStream) -> F + Send + 'static,
    ) {
        let thread = self.0.iter().min_by_key(|thread| Arc::strong_count(thread));
        let thread = thread.expect("there is at least one");
        let (counted, socket) = (thread.clone(), socket.into_std());
        thread.spawn(async move {
            if let Ok(socket) = socket.and_then(TcpStream::from_std) {
                serve(socket).await;
            }
            drop(counted);
        });
    }
}

/// On a busy node, a thread that has run out of work lets requests gather in its sockets. To wake
/// and read for each would cost more than serving it, and it would only wait for the tick instead.
fn rest(cadence: &Cadence) {
    if cadence.is_busy() {
        let now = clock::now();
        thread::sleep(cadence.interval().for_clients().tick_after(now).since(now));
    }
}

/// Blocks this thread for as long as every worker is stuck, as on a disk that does not answer.
/// Clients leave a node that ignores their pings, but would wait on one that only looked alive.
async fn stall_with(pool: &Pool) {
    while !pool.is_stopping() {
        tokio::time::sleep(STALL).await;
        while pool.stuck_for(clock::now()) > STALL && !pool.is_stopping() {
            thread::sleep(STALL / 10);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::pool::tests::{Running, endless};

    #[test]
    fn clients_hear_nothing_while_every_worker_is_stuck() {
        let (running, (greet, greetings)) = (Running::with_threads(2), mpsc::channel());
        let pool = running.pool.clone();
        thread::spawn(move || {
            let runtime = Builder::new_current_thread().enable_all().build().unwrap();
            runtime.spawn(async move {
                while greet.send(()).is_ok() {
                    tokio::time::sleep(STALL / 10).await;
                }
            });
            runtime.block_on(stall_with(&pool));
        });
        let falls_silent = || (0..60).any(|_| greetings.recv_timeout(8 * STALL).is_err());
        let ((first, _end_first), (second, end_second)) = (endless(), endless());
        running.run([first]);
        assert!(!falls_silent());
        running.run([second]);
        assert!(falls_silent());
        drop(end_second);
        greetings.recv_timeout(Duration::from_secs(30)).unwrap();
    }
}
