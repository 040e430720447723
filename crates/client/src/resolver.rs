//! Looks up nodes' names, and remembers the answers.
//!
//! A resolver whose first server is dead takes seconds for each name, which is longer than a handshake
//! may. So only the first dial of a name waits for it, and later ones use the last answer while it is
//! being looked up again.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::net::lookup_host;
use tokio::time::Instant;

use crate::endpoint::lock;

const FRESH_FOR: Duration = Duration::from_secs(1);

/// By `HOST:PORT`: the last answer, and when to ask again. `None` while that is being done.
type Answers = HashMap<String, (Vec<SocketAddr>, Option<Instant>)>;

/// The addresses of the names that it has been asked for.
#[derive(Default)]
pub struct Resolver(Arc<Mutex<Answers>>);

impl Resolver {
    /// `address` is `HOST:PORT`.
    pub async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let look_up = || tokio::spawn(look_up(self.0.clone(), address.into()));
        if let Some((known, again_at)) = lock(&self.0).get_mut(address) {
            again_at.take_if(|at| *at <= Instant::now()).inspect(|_| drop(look_up()));
            return Ok(known.clone());
        }
        // As a task, so that the answer is kept even if this dial has given up by then.
        look_up().await?
    }
}

async fn look_up(answers: Arc<Mutex<Answers>>, address: String) -> io::Result<Vec<SocketAddr>> {
    let found = lookup_host(&address).await.map(Vec::from_iter);
    let (mut answers, again_at) = (lock(&answers), Some(Instant::now() + FRESH_FOR));
    match &found {
        Ok(found) => drop(answers.insert(address, (found.clone(), again_at))),
        Err(_) => answers.get_mut(&address).into_iter().for_each(|known| known.1 = again_at),
    }
    found
}
