//! Checks the modules that operators deploy.
//!
//! That can take many seconds, so it runs on no thread that serves anything else, and for one module
//! at a time. The last result is kept for a client that has timed out and asks again.

use std::sync::Arc;

use bytes::Bytes;
use hopwire_directory::{Catalog, DirectoryError, Program, Rejection};
use hopwire_model::Digest;
use tokio::sync::Mutex;

use crate::api::problem::{Code, Problem};

type Inspected = (Digest, Result<Program, Rejection>);

#[derive(Default)]
pub struct Inspector {
    last: Arc<Mutex<Option<Inspected>>>,
}

impl Inspector {
    pub async fn inspect(&self, module: Bytes, catalog: &Catalog) -> Result<Program, Problem> {
        let hash = Digest::of(&module);
        if let Some(known) = catalog.program(hash) {
            return Ok(Program::clone(known));
        }
        let mut last = self.last.clone().lock_owned().await;
        let done = tokio::task::spawn_blocking(move || {
            last.take_if(|(of, _)| *of != hash);
            last.get_or_insert_with(|| (hash, Program::inspect(module))).1.clone()
        });
        let stopping = |_| Code::NotReady.because("this node is stopping; try another");
        Ok(done.await.map_err(stopping)?.map_err(DirectoryError::from)?)
    }
}
