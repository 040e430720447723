//! A backup as a witness outside all the machines. It shows the directory's landmark that it was last
//! given, and a node that finds the directory without that landmark knows that the cluster has gone back.

use std::sync::atomic::{AtomicBool, Ordering};

use hopwire_directory::{COMPARISONS_FROM, Comparison, Landmark};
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
    if !api.node.catalog().may_use(COMPARISONS_FROM) {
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
