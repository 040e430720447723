//! Reads pinned to a cut. Any replica answers one, from its ledger alone, once nothing at or
//! below the cut can still change.

use hopwire_model::{Entry, HistoryId, NodeId, Seq, Store, StoreResult, Subject};

use super::ledger::Ledger;
use super::lobby::{Obstacle, Stay, Visit, Visitor};
use super::{Owner, scan};
use crate::api::{Counter, Found, Query, Receipt, Scan};
use crate::context::Context;
use crate::message::{Message, Read};

/// Keeps a page of history within a peer message.
const PAGE_BYTES_MAX: usize = 4 << 20;
/// A page that is read whole could be 256 MB before it is cut short, and stall the replica.
const ENTRIES_PER_FETCH: usize = 64;

/// What keeps `subject` at `cut` from being final, if anything.
pub fn obstacle(ledger: &Ledger, subject: Subject, cut: HistoryId) -> Option<Obstacle> {
    if ledger.floor() < cut.time {
        Some(Obstacle::Floor(cut.time))
    } else {
        ledger.may_change(&subject, cut.time).then_some(Obstacle::Subject(subject))
    }
}

impl<S: Store> Owner<S> {
    pub fn handle_read(
        &mut self,
        read: Box<Read>,
        from: NodeId,
        cx: &mut Context,
    ) -> StoreResult<()> {
        // Answering costs little more than refusing would, so only its gateway ever refuses a read.
        if from != cx.me {
            cx.gate.admits(read.rank);
            cx.tell_bar(read.gateway);
        }
        self.serve_read(read, Stay { began: cx.now }, cx)
    }

    pub(super) fn serve_read(
        &mut self,
        read: Box<Read>,
        stay: Stay,
        cx: &mut Context,
    ) -> StoreResult<()> {
        let obstacle = match &read.query {
            _ if !self.group.is_ready() => Some(Obstacle::NotReady),
            Query::Object(object) | Query::History { object, .. } => {
                obstacle(&self.ledger, Subject::Object(object.clone()), read.at)
            }
            Query::Receipt { key, .. } => obstacle(&self.ledger, Subject::Receipt(*key), read.at),
            Query::Scan(..) => scan::obstacle(&self.ledger, read.at),
        };
        if let (Some(Obstacle::Subject(subject)), Some(leading)) = (&obstacle, &self.leading)
            && let Some(by) = leading.recovery.silent_about(subject, &self.ledger)
        {
            cx.send(read.gateway, Message::HeldUp { read: read.serial, by });
        }
        match obstacle {
            None => {
                let answered = self.answer(&read, cx);
                // Its gateway will ask another replica, and then this one again.
                if self.store.unless_damaged(answered)?.is_none() {
                    cx.count(Counter::ReadMetDamage);
                }
            }
            Some(obstacle) if !stay.is_over(cx) => {
                cx.count(Counter::ReadWaited);
                self.wait(obstacle, Visitor { visit: Visit::Read(read), stay }, cx);
            }
            // Its gateway has gone on to another replica.
            Some(_) => {}
        }
        Ok(())
    }

    fn answer(&mut self, read: &Read, cx: &mut Context) -> StoreResult<()> {
        let cut = read.at;
        let found = match &read.query {
            Query::Object(object) => Found::Object(self.store.entry_at(object, cut)?),
            Query::History { object, after, limit } => {
                let fetch = |after, count| self.store.entries(object, after, count);
                Found::History(page(fetch, *after, *limit as usize, cut)?)
            }
            Query::Receipt { key, .. } => {
                let receipt = self.store.receipt(*key)?.filter(|(id, _)| *id <= cut);
                Found::Receipt(
                    receipt.map(|(history_id, record)| Box::new(Receipt { history_id, record })),
                )
            }
            Query::Scan(_, Scan::Kind { kind, after, limit }) => {
                scan::list(kind, after.as_ref(), *limit, cut, &mut self.store)?
            }
            Query::Scan(_, Scan::Stretch { after, bytes }) => {
                return self.stretches.begin(read, *after, *bytes, &mut self.store);
            }
        };
        cx.send(read.gateway, Message::Found { read: read.serial, found: Box::new(found) });
        Ok(())
    }
}

/// Up to `limit` entries of one history, none of them above `cut`.
fn page(
    mut fetch: impl FnMut(Seq, usize) -> StoreResult<Vec<Entry>>,
    after: Seq,
    limit: usize,
    cut: HistoryId,
) -> StoreResult<Vec<Entry>> {
    let (mut page, mut bytes) = (Vec::<Entry>::new(), 0);
    loop {
        let (had, wanted) = (page.len(), ENTRIES_PER_FETCH.min(limit - page.len()));
        let fetched = fetch(page.last().map_or(after, |last| last.seq), wanted)?;
        page.extend(fetched.into_iter().take_while(|entry| {
            bytes += entry.version.state.as_ref().map_or(0, |state| state.plain.len());
            entry.history_id <= cut && bytes <= PAGE_BYTES_MAX
        }));
        if page.len() == limit || page.len() < had + wanted {
            return Ok(page);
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
        let page = page(fetch, Seq(after), limit, HistoryId::cut_at(Time(cut))).unwrap();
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
        assert_eq!(page.len(), 16);
        assert!(fetched < 100, "{fetched} entries were read");
    }
}
