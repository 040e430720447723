//! How a request reaches the store of personal data: it waits for a turn, and the store is identified.
//!
//! A call to a bucket holds a socket, and one to a folder holds a thread, for as long as the store is
//! silent. So turns are few, and each is kept until its work has really ended, whoever still waits for it.

use std::fmt::Display;
use std::io;
use std::path::Path;
use std::sync::Arc;

use hopwire_directory::{Command, since};
use hopwire_machine::config::ClusterConfig;
use hopwire_machine::personal::PersonalStore;
use hopwire_model::Digest;
use hopwire_node::Request;
use tokio::time::{Instant, timeout_at};
use tracing::{Instrument, warn};

use super::quota::Quota;
use crate::api::Api;
use crate::api::limits::permits::Permits;
use crate::api::limits::reading::Reading;
use crate::api::problem::{Code, Problem};
use crate::descriptors::Shares;
use crate::log_ration::LogRation;

pub struct Store {
    /// `None` if the configuration names none. A node serves transactions even if it cannot be opened.
    opened: Option<Result<Arc<PersonalStore>, String>>,
    pub(super) quota: Quota,
    turns: Permits,
    failure_lines: LogRation,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Read,
    Change,
}

/// Why work at the store gave no result.
pub enum Failure {
    Store(io::Error),
    Refused(Problem),
}

impl From<io::Error> for Failure {
    fn from(cause: io::Error) -> Self {
        Self::Store(cause)
    }
}

impl Store {
    /// A relative folder is within `base`.
    pub fn open(config: &ClusterConfig, base: &Path) -> Self {
        let open =
            |config| PersonalStore::open(config, base).map(Arc::new).map_err(|it| it.to_string());
        let opened = config.personal.as_ref().map(open);
        if let Some(Err(error)) = &opened {
            warn!(error, "cannot open the store of personal data");
        }
        let quota = Quota::new(config.personal.as_ref().map_or(0, |it| it.quota_bytes()));
        let turns = Permits::new(Shares::current(config.nodes.len()).personal_turns);
        Self { opened, quota, turns, failure_lines: LogRation::default() }
    }

    pub(super) fn check_is_configured(&self) -> Result<(), Problem> {
        let none =
            || Code::NoPersonalStore.because("this node's cluster.toml has no [personal] table");
        self.opened.as_ref().map(drop).ok_or_else(none)
    }

    /// The cause names the operator's machines and folders, so only the log has it.
    pub(super) fn failure(&self, code: Code, cause: impl Display) -> Problem {
        if let Some(skipped) = self.failure_lines.take_turn(hopwire_machine::clock::now()) {
            warn!(%cause, skipped, "the store of personal data is failing");
        }
        code.because(
            "the store of personal data is failing, and this node's log says why; ask again",
        )
    }
}

/// Once `work` has begun, it goes on if the client hangs up or its time runs out, and counts against
/// that caller until it ends.
pub(super) async fn visit<T: Send + 'static, F: Future<Output = Result<T, Failure>> + Send>(
    reading: &Reading,
    purpose: Purpose,
    work: impl FnOnce(Arc<Api>, Arc<PersonalStore>) -> F + Send + 'static,
) -> Result<T, Problem> {
    let (api, deadline) = (&reading.api, Instant::now() + reading.time_left());
    let store = match &api.personal.opened {
        Some(Ok(store)) => store.clone(),
        Some(Err(cause)) => return Err(api.personal.failure(Code::NotReady, cause)),
        None => unreachable!("the request was admitted"),
    };
    let turn = api.personal.turns.wait(&reading.caller, &api.node.catalog(), deadline).await;
    let turn = turn.ok_or_else(|| {
        Code::Overloaded.because(
            "the store of personal data is busy or silent; ask again, with fewer requests at once",
        )
    })?;
    let code = if purpose == Purpose::Change { Code::Undecided } else { Code::NotReady };
    let counted = reading.clone();
    let task = async move {
        let (_kept_until_done, api) = (turn, &counted.api);
        let identified = identify(api, &store, purpose).await;
        identified.map_err(|cause| api.personal.failure(Code::NotReady, cause))?;
        work(api.clone(), store).await.map_err(|failure| match failure {
            Failure::Store(cause) => api.personal.failure(code, cause),
            Failure::Refused(problem) => problem,
        })
    };
    match timeout_at(deadline, tokio::spawn(task.in_current_span())).await {
        Ok(Ok(done)) => done,
        _ => Err(api.personal.failure(code, "it has not answered in time")),
    }
}

/// The first store that any node changes becomes the cluster's, and every node then refuses any other.
async fn identify(api: &Api, store: &PersonalStore, purpose: Purpose) -> io::Result<()> {
    let recorded = || api.node.catalog().personal_store();
    if recorded().is_none()
        && purpose == Purpose::Change
        && api.node.catalog().may_use(since::PERSONAL_IDENTITY)
    {
        let adoption = Command::AdoptPersonalStore(store.establish_identity().await?);
        api.node.ask(Request::Command(adoption, Digest::default())).await;
        recorded().ok_or(io::Error::other("the directory has not recorded its identity yet"))?;
    }
    match recorded() {
        Some(identity) => store.check_identity(identity).await,
        None => Ok(()),
    }
}

/// Keeps the quotas' counts up to date, and finishes erasures, for as long as the node runs.
pub async fn sweep_personal_data(api: Arc<Api>) {
    let Store { opened: Some(Ok(store)), quota, .. } = &api.personal else { return };
    loop {
        let sweep = async {
            let counted = store.sweep().await?;
            // After an upgrade or a restore, a store that has people is adopted before an empty one can be.
            if !counted.is_empty() {
                let _ = identify(&api, store, Purpose::Change).await;
            }
            Ok(counted)
        };
        let report = |cause| warn!(%cause, "cannot sweep the store of personal data");
        quota.sweep_and_pause(sweep, report).await;
    }
}
