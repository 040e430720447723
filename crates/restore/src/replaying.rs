//! Above the cut a controller's disks may lack transactions unnoticed, and a transaction that is whole
//! may have read what those wrote. No record says what it read, so each is run again before it is kept.

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashSet;
use hopwire_audit::{Migration, Programs};
use hopwire_model::Digest;

use crate::terms::{eras_of, history_id};
use crate::transactions::Transaction;
use crate::writer::Filling;
use crate::{Result, Sources};

pub struct Replayer {
    programs: Programs,
    loaded: HashSet<Digest>,
}

impl Replayer {
    pub fn new(sources: &Sources, dated_id_window: Duration) -> Self {
        let migration = Migration { cut: history_id(sources.format12_through()) };
        Self {
            programs: Programs::new(eras_of(&sources.catalog.eras), migration, dated_id_window),
            loaded: HashSet::default(),
        }
    }

    /// Whether it does just what it did, after all that `writer` has been given.
    pub fn follows(
        &mut self,
        transaction: &Transaction,
        module: &Bytes,
        writer: &mut Filling,
    ) -> Result<bool> {
        if let Some(record) = transaction.record().filter(|it| self.loaded.insert(it.program)) {
            self.programs.add(record.program, module.clone())?;
        }
        let (id, parts) = (history_id(transaction.id), transaction.parts.iter().cloned());
        let (writer, failure) = (RefCell::new(writer), RefCell::new(None));
        let follows = hopwire_audit::replays_as_recorded(
            &hopwire_model::Transaction::of(id, parts),
            &|object, at| {
                Ok(writer.borrow_mut().entry_at(object, at).unwrap_or_else(|error| {
                    failure.borrow_mut().get_or_insert(error);
                    None
                }))
            },
            &self.programs,
        );
        failure.into_inner().map_or_else(|| Ok(follows?), Err)
    }
}
