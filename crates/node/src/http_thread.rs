//! The thread that serves clients: their sockets, TLS, HTTP, JSON and tokens.
//!
//! The replica's thread is the first thing to fill, and this takes about a sixth of its work. It
//! also refuses what there is no room for without troubling the replica at all.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tokio::runtime::{Builder, Handle};

use crate::listener::Listener;
use crate::metrics::Metrics;
use crate::pace;

/// How long the replica's thread may take to show that it is running.
const STALL: Duration = Duration::from_millis(100);

/// Call it on the replica's runtime. The thread ends when that does.
pub fn start<F: Future<Output = ()> + 'static>(
    listener: Listener,
    metrics: Arc<Metrics>,
    serve: impl FnOnce(Listener) -> F + Send + 'static,
) -> io::Result<()> {
    let (listener, replica) = (listener.detach()?, Handle::current());
    let (report, started) = mpsc::channel();
    let run = move || {
        let mut builder = Builder::new_current_thread();
        // A turn's answers all run before the connection that carries them, and so share a write.
        builder.global_queue_interval(1);
        let runtime = pace::paced_runtime(builder, metrics)?;
        let listener = runtime.block_on(async { listener.attach() })?;
        runtime.spawn_local(serve(listener));
        let watch = runtime.spawn_local(stall_with(replica));
        Ok((runtime, watch))
    };
    std::thread::Builder::new().name("http".into()).spawn(move || match run() {
        Ok((runtime, watch)) => {
            drop(report.send(Ok(())));
            drop(runtime.block_on(watch));
            runtime.shutdown_background();
        }
        Err(error) => drop(report.send(Err(error))),
    })?;
    started.recv().map_err(io::Error::other)?
}

/// Blocks this thread for as long as the replica's is stuck, as on a disk that does not answer.
/// Clients leave a node that ignores their pings, but would wait on one that only looked alive.
async fn stall_with(replica: Handle) {
    loop {
        let (echo, heard) = mpsc::channel();
        replica.spawn(async move { echo.send(()) });
        tokio::time::sleep(STALL).await;
        if heard.recv().is_err() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::TcpStream;

    use tokio::io::AsyncWriteExt;

    use super::*;

    async fn greet(listener: Listener) {
        loop {
            drop(listener.accept().await.0.write_all(b"!").await);
        }
    }

    #[test]
    fn clients_hear_nothing_while_the_replicas_thread_is_stuck() {
        let replica = Builder::new_current_thread().enable_all().build().unwrap();
        let port = replica.block_on(async {
            let listener = Listener::bind("127.0.0.1", 0, 8).unwrap();
            let port = listener.port();
            start(listener, Arc::default(), greet).map(|()| port).unwrap()
        });
        // Nothing drives the replica's runtime now.
        let unanswered = (0..100).find_map(|_| {
            std::thread::sleep(STALL);
            let mut client = TcpStream::connect(("127.0.0.1", port)).unwrap();
            client.set_read_timeout(Some(5 * STALL)).unwrap();
            client.read_exact(&mut [0]).is_err().then_some(client)
        });
        let mut client = unanswered.expect("every client was greeted");
        client.set_read_timeout(None).unwrap();
        let greeted = replica.spawn_blocking(move || client.read_exact(&mut [0]));
        replica.block_on(greeted).unwrap().unwrap();
    }
}
