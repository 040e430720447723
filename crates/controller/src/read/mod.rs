//! Reads pinned to a cut. Any replica answers one, from its state machine alone, once nothing at or
//! below the cut can still change.

mod scan;
mod unfinished;

use hopwire_model::{
    Entry, HistoryId, Moment, Seq, Store, StoreError, StoreResult, Subject, letter, value,
};
use hopwire_protocol::{
    Counter, Found, Message, Query, Read, Receipt, Scan, ToGateway, entry_bytes,
};
use hopwire_task::{Obstacle, Outputs, View};

pub use self::scan::ScanPages;
use self::unfinished::Gathered;
pub use self::unfinished::UnfinishedPages;
use crate::Replica;
use crate::backlog::Chore;
use crate::state::StateMachine;
use crate::waiting::Waiter;

/// Several pages of history fit in a link's queue, beside what else it carries.
const PAGE_BYTES_MAX: usize = 1 << 20;
/// A page that is read whole could be 256 MB before it is cut short, and stall the replica.
const ENTRIES_PER_FETCH: usize = 64;
/// Until it is known how large a history's entries are.
const ENTRIES_IN_FIRST_FETCH: usize = 4;
/// Finding an entry costs a turn about as much as copying so many bytes.
const BYTES_PER_LOOKUP: usize = 1 << 10;

/// What keeps `subject` at `cut` from being final, if anything.
pub fn obstacle(state: &StateMachine, subject: Subject, cut: HistoryId) -> Option<Obstacle> {
    if state.closed_timestamp() < cut.time {
        Some(Obstacle::Open(cut.time))
    } else {
        state.may_change(&subject, cut.time).then_some(Obstacle::Pending(subject, cut.time))
    }
}

impl<S: Store> Replica<S> {
    pub(crate) fn take_read(
        &mut self,
        read: Box<Read>,
        began: Moment,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        if self.backlog.is_clear() {
            return self.serve_read(read, began, view, out);
        }
        self.backlog.push(read.reader.caller.clone(), Chore::Read(read, began), 0, view);
        Ok(())
    }

    pub(crate) fn serve_read(
        &mut self,
        read: Box<Read>,
        began: Moment,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        // At every try, since a split may be applied while it waits.
        if self.group.is_ready() && !self.state.lineage().owns(read.query.keys()) {
            out.count(Counter::WrongOwner);
            self.tell_of_split(read.node, view, out);
            let misrouted = ToGateway::Misrouted { read: read.serial };
            out.send(read.node, Message::Gateway(read.gateway, misrouted));
            return Ok(());
        }
        let obstacle = match &read.query {
            _ if !self.group.is_ready() => Some(Obstacle::NotReady),
            Query::Archive { .. } => None,
            Query::Object(object) | Query::Living(object) | Query::History { object, .. } => {
                obstacle(&self.state, Subject::Object(object.clone()), read.at)
            }
            Query::Receipt { key, .. } => obstacle(&self.state, Subject::Receipt(*key), read.at),
            Query::Scan(..) => scan::obstacle(&self.state, read.at),
        };
        if let Some(Obstacle::Pending(subject, _)) = &obstacle
            && let Some(word) = self.explain_wait(&read, subject, view)
        {
            out.send(read.node, Message::Gateway(read.gateway, word));
        }
        self.store.read_for(Some(&read.reader.caller));
        let mut gathered = self.unfinished_pages.take(&read);
        let answered = obstacle.map_or_else(|| Ok(self.answer(&read, &mut gathered, out)), Err);
        self.store.read_for(None);
        let obstacle = match answered {
            Err(obstacle) => obstacle,
            Ok(Err(StoreError::Pending)) => Obstacle::NotReady,
            Ok(Err(StoreError::Unavailable(why))) => {
                self.archiver.note_failed_read(why, view.now, out);
                let failed = ToGateway::ArchiveFailed { read: read.serial };
                out.send(read.node, Message::Gateway(read.gateway, failed));
                return Ok(());
            }
            // Its gateway will ask another replica, and then this one again.
            Ok(Err(StoreError::Damaged(damage))) => {
                out.count(Counter::ReadMetDamage);
                let met = ToGateway::MetDamage { read: read.serial, node: view.me };
                out.send(read.node, Message::Gateway(read.gateway, met));
                return self.store.repair(damage);
            }
            Ok(answered) => return answered,
        };
        self.unfinished_pages.keep(&read, gathered, view);
        // Later than this, its gateway has gone on to another replica.
        if view.now < began + view.timing.run_patience
            && let Some(portion) = view.pool().take(Some(&read.reader.caller), 0)
        {
            out.count(Counter::ReadWaited);
            self.wait(obstacle, Waiter::Read(read, began, portion), view);
        }
        Ok(())
    }

    /// So that a read which gives up does not name this controller, when another is at fault.
    fn explain_wait(&self, read: &Read, subject: &Subject, view: &View) -> Option<ToGateway> {
        if let Some(leading) = &self.leading
            && let Some(by) = leading.recovery.silent_about(subject, &self.state)
        {
            return Some(ToGateway::HeldUp { read: read.serial, by });
        }
        self.group.leader(view.now).filter(|_| read.has_little_time)?;
        let votes = self.state.pending().values().map(|pending| &pending.vote);
        let vote = votes
            .filter(|vote| vote.changes().any(|it| it == *subject))
            .min_by_key(|vote| vote.attempt)?;
        let others =
            vote.participants.iter().copied().filter(|&it| it != self.controller).collect();
        Some(ToGateway::WaitsFor { read: read.serial, others })
    }

    fn answer(
        &mut self,
        read: &Read,
        gathered: &mut Gathered,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        let (cut, room, mut is_cut_short) = (read.at, read.reader.room as usize, false);
        let found = match &read.query {
            Query::Object(object) => Found::Object(self.store.entry_at(object, cut)?),
            Query::Living(object) => Found::Object(self.store.living_at(object, cut)?),
            Query::Archive { is_of_history, .. } => {
                let from = if *is_of_history { HistoryId::default() } else { cut };
                self.store.probe_past(from, read.serial).map(|()| Found::Object(None))?
            }
            Query::History { object, after, limit } => {
                let fetch = |after, count| self.store.entries(object, after, count);
                let (entries, bytes_max) = (&mut gathered.history, room.min(PAGE_BYTES_MAX));
                is_cut_short = fill_page(entries, fetch, *after, *limit as usize, cut, bytes_max)?;
                Found::History(std::mem::take(entries))
            }
            Query::Receipt { key, .. } => {
                let receipt = self.store.receipt(*key)?.filter(|(id, _)| *id <= cut);
                Found::Receipt(receipt.map(|(id, record)| Box::new(Receipt::abridged(id, record))))
            }
            Query::Scan(keys, Scan::Kind { kind, after, limit }) => {
                let (begun, span) = (&mut gathered.list, (after.as_ref(), *limit));
                scan::list(begun, (*keys, kind), span, cut, |_| false, &mut self.store)?
            }
            Query::Scan(keys, Scan::RefusedLetters { after, limit }) => {
                // One that still waits for its first try was not refused at any earlier cut either.
                let is_untried =
                    |id: &_| self.state.outbox().get(id).is_some_and(|it| it.retries == 0);
                let (begun, span) = (&mut gathered.list, (after.as_ref(), *limit));
                scan::list(begun, (*keys, letter::KIND), span, cut, is_untried, &mut self.store)?
            }
            Query::Scan(_, Scan::Stretch { after, bytes } | Scan::Entries { after, bytes, .. }) => {
                self.scan_pages.begin(read, (*after, *bytes), &self.state, &mut self.store);
                return Ok(());
            }
        };
        let lookups = match (&found, &read.query) {
            (Found::History(entries), _) => 1 + entries.len(),
            (_, Query::Scan(_, Scan::Kind { limit, .. } | Scan::RefusedLetters { limit, .. })) => {
                1 + *limit as usize
            }
            _ => 1,
        };
        self.backlog.spend(BYTES_PER_LOOKUP * lookups + found.bytes());
        let needed = if is_cut_short { found.bytes().max(PAGE_BYTES_MAX) } else { found.bytes() };
        let found = if needed > room && !matches!(read.query, Query::Scan(..)) {
            Found::TooLarge {
                bytes: needed as u32,
                outline: outline(found, &read.reader.caller.name),
            }
        } else {
            found
        };
        out.send(
            read.node,
            Message::Gateway(
                read.gateway,
                ToGateway::Found {
                    read: read.serial,
                    found: Box::new(found),
                    payer: Some(read.reader.caller.clone()),
                },
            ),
        );
        Ok(())
    }
}

fn outline(found: Found, reader: &str) -> Option<Entry> {
    let mut entry = match found {
        Found::Object(entry) => entry?,
        Found::History(entries) => entries.into_iter().next()?,
        _ => return None,
    };
    if let Some(state) = &mut entry.version.state {
        state.plain = value::blank_all_but(&state.plain, reader).into();
    }
    Some(entry)
}

/// Fills `page` with up to `limit` entries of one history, none of them above `cut`. Returns whether more
/// would have followed but for `bytes_max`. There is always room for the first.
///
/// If a fetch is pending, `page` keeps what has come so far, and the next call goes on from there.
fn fill_page(
    page: &mut Vec<Entry>,
    mut fetch: impl FnMut(Seq, usize) -> StoreResult<Vec<Entry>>,
    after: Seq,
    limit: usize,
    cut: HistoryId,
    bytes_max: usize,
) -> StoreResult<bool> {
    let sizes = page.iter().map(entry_bytes);
    let (mut bytes, mut largest) = (sizes.clone().sum::<usize>(), sizes.max().unwrap_or(0));
    loop {
        let may_fit = bytes_max.saturating_sub(bytes).checked_div(largest);
        let wanted = may_fit.map_or(ENTRIES_IN_FIRST_FETCH, |count| count + 1);
        let (had, wanted) = (page.len(), wanted.min(ENTRIES_PER_FETCH).min(limit - page.len()));
        let fetched = fetch(page.last().map_or(after, |last| last.seq), wanted)?;
        for entry in fetched.into_iter().take_while(|entry| entry.history_id <= cut) {
            (bytes, largest) = (bytes + entry_bytes(&entry), largest.max(entry_bytes(&entry)));
            if bytes > bytes_max && !page.is_empty() {
                return Ok(true);
            }
            page.push(entry);
        }
        if page.len() == limit || page.len() < had + wanted {
            return Ok(false);
        }
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Change, Digest, State, Time, Version};

    use super::*;

    /// The numbers on a page of a history of 1,000 entries, and how many were fetched for it.
    fn read(entry_bytes: usize, after: u64, limit: usize, cut: u64) -> (Vec<u64>, usize) {
        let state = State { plain: vec![0; entry_bytes].into(), ..State::default() };
        let entry = |seq| Entry {
            seq: Seq(seq),
            history_id: HistoryId::cut_at(Time(seq)),
            request: "key".into(),
            change: Change::Rewritten,
            version: Version { state: Some(state.clone()), ..Version::default() },
            hash: Digest::of(b""),
        };
        let mut fetched = 0;
        let fetch = |after: Seq, count| {
            Ok((after.0 + 1..=1_000).take(count).map(entry).inspect(|_| fetched += 1).collect())
        };
        let cut = HistoryId::cut_at(Time(cut));
        let mut page = Vec::new();
        fill_page(&mut page, fetch, Seq(after), limit, cut, PAGE_BYTES_MAX).unwrap();
        (page.iter().map(|entry| entry.seq.0).collect(), fetched)
    }

    #[test]
    fn a_page_ends_at_its_limit_or_the_cut_or_the_end_of_the_history() {
        assert_eq!(read(1, 10, 200, 2_000).0, Vec::from_iter(11..=210));
        assert_eq!(read(1, 10, 200, 138).0, Vec::from_iter(11..=138));
        assert_eq!(read(1, 900, 200, 2_000).0, Vec::from_iter(901..=1_000));
    }

    #[test]
    fn a_page_of_large_entries_costs_little_more_than_it_holds() {
        let (page, fetched) = read(256 << 10, 0, 1_000, 2_000);
        assert_eq!(page.len(), 3);
        assert!(fetched <= 4, "{fetched} entries were read");
    }
}
