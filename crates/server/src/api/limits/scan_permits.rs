//! Shares out the permits to scan. A scan holds megabytes, and asks something of every controller.
//!
//! No auditor holds more permits than it leaves free, so the last is always left for an operator.
//! A scan waits for one within its timeout, since an audit begins one for each controller at once.

use std::sync::Arc;

use parking_lot::Mutex;

use hopwire_directory::Catalog;
use hopwire_model::{Caller, Shares};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::lines::Lines;
use crate::api::problem::{Code, Problem};

const PERMITS: usize = 8;
/// It leaves an auditor one, and one to leave free.
const PERMITS_OF_OPERATOR: usize = PERMITS - 2;

#[derive(Default)]
pub struct Scans {
    lines: Lines,
    permits: Arc<Permits>,
}

#[derive(Default)]
struct Permits {
    holders: Mutex<Shares<Caller>>,
    given_back: Notify,
}

pub struct ScanPermit {
    permits: Arc<Permits>,
    holder: Caller,
}

impl Scans {
    pub async fn wait(
        &self,
        caller: &Caller,
        catalog: &Catalog,
        deadline: Instant,
    ) -> Result<ScanPermit, Problem> {
        let is_exempt = catalog.is_exempt_from_shares(caller);
        let permit = async {
            let _front = self.lines.reach_front(caller).await;
            loop {
                let given_back = self.permits.given_back.notified();
                match self.take(caller, is_exempt) {
                    Some(permit) => return permit,
                    None => given_back.await,
                }
            }
        };
        timeout_at(deadline, permit).await.map_err(|_| {
            Code::Overloaded
                .because("this scan's turn did not come in time; keep fewer open on this node")
        })
    }

    fn take(&self, caller: &Caller, is_exempt: bool) -> Option<ScanPermit> {
        let mut holders = self.permits.holders.lock();
        let has_room = match is_exempt {
            true => holders.total() < PERMITS && holders.of(caller) < PERMITS_OF_OPERATOR,
            false => holders.has_room_for(caller, 1, PERMITS),
        };
        has_room.then(|| {
            holders.add(caller, 1);
            ScanPermit { permits: self.permits.clone(), holder: caller.clone() }
        })
    }
}

impl Drop for ScanPermit {
    fn drop(&mut self) {
        self.permits.holders.lock().remove(&self.holder, 1);
        self.permits.given_back.notify_waiters();
    }
}
