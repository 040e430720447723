//! Asks the directory about tokens that this node does not know, which may have just been issued
//! through another.
//!
//! Anyone can send one, so all that wait share one enquiry at a time, and none can cancel it. A
//! token is called unknown only on the answer to an enquiry that began after its request came.

use std::sync::Arc;
use std::time::Duration;

use hopwire_model::Moment;
use hopwire_node::Request;
use hopwire_protocol::Answer;
use tokio::sync::{Semaphore, watch};

use crate::api::access::out_of_touch;
use crate::api::backend::Backend;
use crate::api::problem::{Code, Problem};
use hopwire_machine::clock;

const INTERVAL: Duration = Duration::from_millis(100);
const WAITING_BYTES_MAX: usize = 32 << 20;
/// Beside its head.
const BYTES_PER_REQUEST: usize = 2 << 10;

pub struct Enquiries {
    room: Semaphore,
    asked: Arc<watch::Sender<Asked>>,
}

/// Enquiries are numbered from 1.
#[derive(Default)]
struct Asked {
    wanted: u64,
    begun: u64,
    /// The last that the directory answered.
    answered: u64,
    failed: u64,
    is_asking: bool,
    begun_at: Moment,
}

impl Default for Enquiries {
    fn default() -> Self {
        Self { room: Semaphore::new(WAITING_BYTES_MAX), asked: Arc::default() }
    }
}

impl Enquiries {
    /// Succeeds once the catalog has every token whose issue was answered before this call.
    pub async fn catch_up(
        &self,
        node: &Arc<dyn Backend>,
        head_bytes: usize,
        timeout: Duration,
    ) -> Result<(), Problem> {
        let bytes = u32::try_from(BYTES_PER_REQUEST + head_bytes).unwrap_or(u32::MAX);
        let _room = self.room.try_acquire_many(bytes).map_err(|_| too_many())?;
        let (mut next, mut failed_before) = (0, 0);
        self.asked.send_if_modified(|asked| {
            (next, failed_before) = (asked.begun + 1, asked.failed);
            asked.wanted = next;
            if !std::mem::replace(&mut asked.is_asking, true) {
                tokio::spawn(ask_while_wanted(node.clone(), self.asked.clone()));
            }
            false
        });
        let mut asked = self.asked.subscribe();
        let ended = asked.wait_for(|asked| asked.answered >= next || asked.failed > failed_before);
        match tokio::time::timeout(timeout, ended).await {
            Ok(Ok(asked)) if asked.answered >= next => Ok(()),
            _ => Err(out_of_touch()),
        }
    }
}

async fn ask_while_wanted(node: Arc<dyn Backend>, asked: Arc<watch::Sender<Asked>>) {
    let mut is_wanted = true;
    while is_wanted {
        let pause = (asked.borrow().begun_at + INTERVAL).since(clock::now());
        tokio::time::sleep(pause).await;
        asked.send_modify(|asked| (asked.begun, asked.begun_at) = (asked.begun + 1, clock::now()));
        let answer = node.ask(Request::Refresh).await;
        asked.send_modify(|asked| {
            match answer {
                Answer::Directory(Ok(())) => asked.answered = asked.begun,
                _ => asked.failed = asked.begun,
            }
            is_wanted = asked.wanted > asked.begun;
            asked.is_asking = is_wanted;
        });
    }
}

fn too_many() -> Problem {
    Code::Unreachable
        .because("too many requests wait for the directory's word on their tokens; send it again")
        .at(None)
}
