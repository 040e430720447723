//! Deals history out to the controllers' stores, and derives what their state machines keep of it.

use std::sync::Arc;
use std::thread;

use foldhash::HashMap;
use hopwire_backup::Expiry;
use hopwire_controller::{StateMachine, outbox_key};
use hopwire_model::letter::Letter;
use hopwire_model::{
    Caller, Charge, ControllerId, Entry, HistoryId, HistoryStore, Moment, ObjectId, Placement, Time,
};

use super::controller::ControllerWriter;
use super::group::NewStore;
use crate::base::Base;
use crate::restoring::letter_in;
use crate::terms::{history_id, keys_of};
use crate::transactions::Transaction;
use crate::{Cut, Result};

/// Dropping it stops its threads.
pub struct Filling {
    pub map: Arc<Placement>,
    controllers: Vec<(ControllerWriter, StateMachine)>,
    /// By controller.
    pub expiries: Vec<Expiry>,
    /// Those that exist, each with the transaction that last wrote it.
    pub letters: HashMap<ObjectId, (Letter, HistoryId)>,
}

impl Filling {
    /// Goes on from `base`. `open` gives each controller an empty store.
    pub fn begin(
        cut: &Cut,
        base: &Base,
        map: Arc<Placement>,
        open: impl Fn(ControllerId) -> Result<NewStore> + Clone + Send + 'static,
    ) -> Result<Self> {
        let (mut controllers, mut expiries) = (Vec::new(), Vec::new());
        let format12_through = history_id(cut.sources.format12_through());
        let retentions = cut.retentions();
        for id in map.controller_ids() {
            let (keys, part) = (map.range(id), base.controllers.get(usize::from(id.0)));
            let (mut state, mut expiry) = (StateMachine::restored(keys), cut.expiry(keys_of(keys)));
            if let Some(part) = part {
                assert_eq!(part.keys, keys, "so many controllers always divide the keys alike");
                state = StateMachine::restore(&part.state, Moment::default())?;
                // The state must not vouch for receipts that the base has dropped.
                expiry = std::cmp::max_by_key(expiry, part.expiry, |it| it.expired_before);
            }
            state.restore_expiry(
                Time(expiry.expired_before),
                expiry.expired_under,
                retentions.clone(),
            );
            let (open, image) = (open.clone(), part.map(|part| part.image.clone()));
            let open = move || {
                let mut new = open(id)?;
                image.iter().try_for_each(|image| new.store.load_image(image))?;
                new.store.expire_receipts(Time(expiry.expired_before));
                Ok(new)
            };
            controllers
                .push((ControllerWriter::start(open, base.through, format12_through), state));
            expiries.push(expiry);
        }
        Ok(Self { map, controllers, expiries, letters: base.letters().collect() })
    }

    /// In identifier order.
    pub fn put(&mut self, transaction: Transaction, payer: Option<Caller>) -> Result<()> {
        let map = &self.map;
        let charge =
            payer.and_then(|it| Charge::to(&it, transaction.entries().map(bytes_of).sum()));
        if let Some(charge) = charge {
            for entry @ (object, _) in transaction.entries() {
                self.controllers[owner(map, object)]
                    .1
                    .restore_written(&charge.member, bytes_of(entry));
            }
            if let Some(record) = transaction.record() {
                self.controllers[owner(map, &record.call.object)].1.restore_charge(&charge, record);
            }
        }
        for (id, entry) in transaction.entries().filter(|(object, _)| object.is_letter()) {
            match letter_in(entry) {
                Some(letter) => self.letters.insert(id.clone(), (letter, entry.history_id)),
                None => self.letters.remove(id),
            };
        }
        let mut parts = transaction.parts.into_iter();
        parts.try_for_each(|item| self.controllers[owner(map, item.object())].0.put(item))
    }

    /// The last that it has been given, at or below `cut`.
    pub fn entry_at(&mut self, object: &ObjectId, cut: HistoryId) -> Result<Option<Entry>> {
        self.controllers[owner(&self.map, object)].0.entry_at(object, cut)
    }

    /// Hands every controller's store and state to `end`, all at once.
    pub fn finish<T: Send>(
        &mut self,
        end: impl Fn(ControllerId, NewStore, StateMachine) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let (controllers, end) = (self.map.controller_ids().zip(self.controllers.drain(..)), &end);
        thread::scope(|scope| {
            let threads = Vec::from_iter(controllers.map(|(id, (writer, state))| {
                scope.spawn(move || end(id, writer.finish()?, state))
            }));
            let joined = threads.into_iter().map(|thread| thread.join());
            joined.map(|it| it.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
        })
    }

    /// Puts each letter in its outbox, once no more history is to come.
    pub fn post_letters(&mut self) {
        for (id, (letter, sent)) in &self.letters {
            let owner = self.map.owner_of_key(outbox_key(id, letter));
            self.controllers[usize::from(owner.0)].1.restore_letter(id, letter, *sent);
        }
    }
}

fn owner(map: &Placement, object: &ObjectId) -> usize {
    map.owner(object).0.into()
}

fn bytes_of((object, entry): (&ObjectId, &Entry)) -> u64 {
    let state = entry.version.state.as_ref();
    Charge::for_entry(object, state.map_or(0, |it| it.plain.len() + size_of_val(&it.tallies[..])))
}
