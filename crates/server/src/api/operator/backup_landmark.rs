//! A backup as a witness outside all the machines. It shows the directory's landmark that it was last
//! given, and a node that finds the directory without that landmark knows that the cluster has gone back.

use std::sync::atomic::{AtomicBool, Ordering};

use hopwire_directory::{Command, Comparison, Evidence, Landmark, Rejection, Unconfirmed, since};
use hopwire_model::Digest;
use hopwire_node::Request;
use hopwire_protocol::Answer;
use tracing::error;

use super::catalog;
use crate::api::Api;
use crate::api::problem::{Code, Problem};

const WENT_BACK: &str = "a backup has history that the cluster no longer has, so the cluster has \
    gone back in time; keep that backup, and make a new cluster from it with `hopwire restore`";

/// Whether this process has been shown a landmark that the directory lacks.
#[derive(Default)]
pub struct WentBack(AtomicBool);

impl WentBack {
    pub fn is_known(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub fn check_may_open(&self) -> Result<(), Problem> {
        match self.is_known() {
            true => Err(Code::Unsafe.because(format_args!("it is not opened: {WENT_BACK}"))),
            false => Ok(()),
        }
    }
}

/// `None` if this node has not heard that the protocol for comparisons is in force.
pub async fn compare(api: &Api, shown: Landmark) -> Result<Option<Comparison>, Problem> {
    if !api.node.catalog().may_use(since::COMPARISONS) {
        return Ok(None);
    }
    let Answer::Compared(comparison) = api.node.ask(Request::Compare(shown)).await else {
        return Err(catalog::not_refreshed());
    };
    if comparison.is_lacking && !api.went_back.0.swap(true, Ordering::Relaxed) {
        error!(landmark = %shown, "{WENT_BACK}");
    }
    Ok(Some(comparison))
}

/// Returns the answer for a backup of a cluster whose history is unconfirmed. The backup is given no
/// landmark of that history, and keeps asking, so that it is a witness against the next disks too.
pub async fn heed_while_closed(
    api: &Api,
    closure: &Unconfirmed,
    comparison: Option<Comparison>,
) -> Problem {
    if !comparison.is_some_and(|it| it.is_lacking) {
        return Rejection::Unconfirmed.into();
    }
    if !closure.is_refuted() {
        // The order is the node's own, since the directory obeys no token now.
        let refutation = Command::ConfirmHistory(closure.name, Evidence::LostLandmark);
        api.node.ask(Request::Command(refutation, Digest::default())).await;
    }
    Code::Closed.because(WENT_BACK)
}
