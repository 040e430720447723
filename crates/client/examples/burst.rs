//! Offers a cluster more payments than it can take at once, and counts what becomes of them.
//!
//! `cargo run --release -p hopwire-client --example burst -- COUNT [PER_SECOND]`, with the
//! `HOPWIRE_URL` and `HOPWIRE_TOKEN` of a `hopwire dev`. With no rate, all are sent together.

use std::env::{args, var};
use std::time::Duration;

use hopwire_client::Client;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const ACCOUNTS: u32 = 2_000;
const IN_TIME: Duration = Duration::from_secs(2);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let count: u32 = args().nth(1).ok_or("give the number of payments")?.parse()?;
    let rate: f64 = args().nth(2).map_or(Ok(f64::INFINITY), |rate| rate.parse())?;
    let client = Client::new(var("HOPWIRE_URL")?.split(','), var("HOPWIRE_TOKEN")?)?;
    let account = |number: u32| format!("account:burst-{}", number % ACCOUNTS);
    let opening = json!({"balance": 1_000_000});
    for first in (0..ACCOUNTS).step_by(500) {
        let open = async |number| client.send(&account(number), "open", &opening).await;
        futures_util::future::join_all((first..first + 500).map(open)).await;
    }
    let (began, mut payments) = (Instant::now(), JoinSet::new());
    for number in 0..count {
        let (client, due) = (client.clone(), Duration::from_secs_f64(f64::from(number) / rate));
        payments.spawn(async move {
            sleep_until(began + due).await;
            let payment = json!({"to": account(number + 1), "amount": 1});
            let outcome = client.send(&account(number), "pay", &payment).await;
            outcome.is_settled().then(|| began.elapsed() - due)
        });
    }
    let settled = Vec::from_iter(payments.join_all().await.into_iter().flatten());
    let in_time = settled.iter().filter(|&&took| took <= IN_TIME).count();
    let (failed, took) = (count as usize - settled.len(), began.elapsed());
    println!("{in_time} of {count} settled within 2 s, and {failed} failed. It took {took:.1?}");
    Ok(())
}
