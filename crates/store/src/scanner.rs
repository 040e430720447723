//! The thread that gathers stretches, so that the replica's never waits for a scan.
//!
//! Written blocks never change, so all that it shares with the replica is the file. It runs at a
//! low priority: on a machine with no core to spare, readers wait and payments do not.

use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread;

use hopwire_model::{StoreError, StoreResult, Stretch};

use crate::scan::{Groups, Scan};

/// About a tenth of a core that the replica also wants. With less, readers would time out.
const NICENESS: i32 = 10;

pub(crate) struct Scanner {
    scans: Sender<Scan>,
    stretches: Receiver<StoreResult<Stretch>>,
}

impl Scanner {
    /// The thread only reads, so it is left to end by itself when this is dropped.
    pub fn start() -> StoreResult<Self> {
        let (scans, their_scans) = mpsc::channel::<Scan>();
        let (their_stretches, stretches) = mpsc::channel();
        let serve = move || {
            // On Linux this is for the calling thread alone. Refused, it only costs latency.
            let _ = rustix::process::nice(NICENESS);
            let mut groups = Groups::default();
            their_scans.iter().try_for_each(|scan| their_stretches.send(scan.run(&mut groups)))
        };
        let started = thread::Builder::new().name("scanner".into()).spawn(serve);
        started.map_err(|error| StoreError::Failed(format!("no thread to scan with: {error}")))?;
        Ok(Self { scans, stretches })
    }

    pub fn begin(&self, scan: Scan) -> StoreResult<()> {
        self.scans.send(scan).map_err(|_| stopped())
    }

    pub fn poll(&self) -> StoreResult<Option<Stretch>> {
        match self.stretches.try_recv() {
            Ok(stretch) => stretch.map(Some),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(stopped()),
        }
    }
}

fn stopped() -> StoreError {
    StoreError::Failed("the store has stopped scanning".into())
}
