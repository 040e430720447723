//! Measures what the client itself costs, against a server that answers at once.
//!
//! `cargo run --release -p hopwire-client --example throughput` (Linux only). Add `-- singly` to
//! give each send a request of its own.

use std::time::{Duration, Instant};

use axum::http::HeaderMap;
use hopwire_client::{Client, fresh_key};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

const SERVERS: u32 = 12;
const IN_FLIGHT_EACH: u32 = 64;
const SENDS_EACH: u32 = 400;
const ANSWER: &str = r#""outcome":"committed","history_id":"18f78a53975926c60035f9d02148ff39",
    "result":null,"hops":3,"attempts":1,"route":["east-1","east-2"],"controllers":[1,4]}"#;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let servers = Runtime::new()?;
    let mut clients = Vec::new();
    for _ in 0..SERVERS {
        let listener = servers.block_on(TcpListener::bind("127.0.0.1:0"))?;
        let client = Client::pinned_to([format!("http://{}", listener.local_addr()?)], "token")?;
        let is_singly = std::env::args().any(|argument| argument == "singly");
        clients.push(if is_singly { client.sending_singly() } else { client });
        let app = axum::Router::new().route("/v1/sends", axum::routing::post(answer_many));
        let app = app.fallback(async |headers: HeaderMap, _body: String| {
            let key = headers["idempotency-key"].to_str().unwrap_or_default();
            ([("hopwire-time", "1")], format!(r#"{{"id":"account:acme","key":"{key}",{ANSWER}"#))
        });
        servers.spawn(axum::serve(listener, app).into_future());
    }
    let (started, cpu_before) = (Instant::now(), thread_cpu_time()?);
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let senders =
            clients.iter().flat_map(|client| (0..IN_FLIGHT_EACH).map(|_| send(client.clone())));
        JoinSet::from_iter(senders).join_all().await
    });
    let sends = SERVERS * IN_FLIGHT_EACH * SENDS_EACH;
    let rate = f64::from(sends) / started.elapsed().as_secs_f64();
    let cost = (thread_cpu_time()? - cpu_before) / sends;
    println!("{rate:.0} sends a second from one thread, at {cost:.1?} of its CPU time each");
    Ok(())
}

async fn answer_many(body: String) -> String {
    let rest = ANSWER.replace('\n', "");
    let keys = body.split(r#""key":""#).skip(1).flat_map(|after| after.split('"').next());
    let line = |(index, key)| {
        format!(r#"{{"index":{index},"status":200,"id":"account:acme","key":"{key}",{rest}"#) + "\n"
    };
    keys.enumerate().map(line).collect()
}

async fn send(client: Client) {
    let payment = json!({"to": "account:bolt", "amount": 250});
    for _ in 0..SENDS_EACH {
        let outcome = client.send_once("account:acme", "pay", &payment, &fresh_key()).await;
        assert!(outcome.is_settled(), "{outcome}");
    }
}

fn thread_cpu_time() -> Result<Duration, Box<dyn std::error::Error>> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(statistics.split(' ').next().unwrap_or_default().parse()?))
}
