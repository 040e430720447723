//! Reads pinned to a cut. Any replica answers one, from its ledger alone, once nothing at or
//! below the cut can still change.

use hopwire_model::{Entry, HistoryId, NodeId, Role, Seq, Store, StoreResult, Subject, value};

use super::ledger::Ledger;
use super::lobby::{Obstacle, Stay, Visit, Visitor};
use super::{Owner, fuel, scan};
use crate::api::{Counter, Found, Query, Receipt, Scan, entry_bytes};
use crate::context::Context;
use crate::message::{Message, Read, Work};

/// Several pages of history fit in a link's queue, beside what else it carries.
const PAGE_BYTES_MAX: usize = 1 << 20;
/// Until it is known how large a history's entries are.
const ENTRIES_IN_FIRST_FETCH: usize = 4;
/// A page that is read whole could be 256 MB before it is cut short, and stall the replica.
const ENTRIES_PER_FETCH: usize = 64;
/// Of the oldest pending votes, for the one that a read waits on.
const VOTES_SEARCHED_MAX: usize = 256;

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
        self.attend(Visit::Read(read), Stay { began: cx.now }, cx)
    }

    pub(super) fn serve_read(
        &mut self,
        read: Box<Read>,
        stay: Stay,
        cx: &mut Context,
    ) -> StoreResult<()> {
        // Until this node has heard of that loss, it lets in the machines that were given up.
        let has_missed_a_loss =
            self.ledger.deployment().is_a_loss_after(cx.directory.catalog().version());
        if has_missed_a_loss || cx.now > stay.began + read.patience {
            return Ok(());
        }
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
        match &obstacle {
            Some(_) if self.is_adrift(cx) && stay.began == cx.now => {
                cx.send(read.gateway, Message::HandedBack(Work::Read(read.serial)));
            }
            Some(Obstacle::Subject(subject)) => self.tell_what_waits(&read, subject, cx),
            _ => {}
        }
        match obstacle {
            None => {
                let answered = self.answer(&read, cx);
                // Its gateway will ask another replica, and then this one again.
                if self.store.unless_damaged(answered)?.is_none() {
                    cx.count(Counter::ReadMetDamage);
                    cx.send(read.gateway, Message::MetDamage { read: read.serial });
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

    /// In case the read's time runs out, so that this controller is not blamed. Nearly every wait is
    /// short, so a gateway that will ask again is told only of a vote that is overdue.
    fn tell_what_waits(&self, read: &Read, subject: &Subject, cx: &mut Context) {
        if self.leader(cx).is_none() {
            return;
        }
        let (resend_after, now) = (cx.timing.resend_after, cx.now);
        let is_hasty = read.patience < 6 * resend_after;
        let pending = self.ledger.pending().values().take(VOTES_SEARCHED_MAX);
        let mut overdue = pending.take_while(|it| is_hasty || now >= it.since + resend_after);
        if let Some(found) = overdue.find(|it| it.vote.changes().any(|other| other == *subject)) {
            let mut others = found.vote.prepare.participants.clone();
            others.retain(|other| Some(*other) != cx.me.controller());
            cx.send(read.gateway, Message::WaitsFor { read: read.serial, others });
        }
    }

    fn answer(&mut self, read: &Read, cx: &mut Context) -> StoreResult<()> {
        let (cut, room, before) = (read.at, read.reader.room as usize, self.store.bytes_loaded());
        let mut is_cut_short = false;
        let (found, entries) = match &read.query {
            Query::Object(object) => (Found::Object(self.store.entry_at(object, cut)?), 1),
            Query::History { object, after, limit } => {
                let mut fetched = 0;
                let fetch = |after, count| {
                    self.store.entries(object, after, count).inspect(|some| fetched += some.len())
                };
                let entries;
                (entries, is_cut_short) =
                    page(fetch, *after, *limit as usize, cut, room.min(PAGE_BYTES_MAX))?;
                (Found::History(entries), fetched)
            }
            Query::Receipt { key, .. } => {
                let receipt = self.store.receipt(*key)?.filter(|(id, _)| *id <= cut);
                let receipt = receipt.map(|(id, record)| Box::new(Receipt::abridged(id, record)));
                (Found::Receipt(receipt), 1)
            }
            Query::Scan(_, Scan::Kind { kind, after, limit }) => {
                let found = scan::list(kind, after.as_ref(), *limit, cut, &mut self.store)?;
                (found, scan::objects_looked_at(*limit))
            }
            Query::Scan(_, Scan::Stretch { after, bytes }) => {
                self.backlog.charge(&read.reader.caller, fuel::for_read(1, 0), cx.now);
                return self.stretches.begin(read, *after, *bytes, &mut self.store);
            }
        };
        let bytes = found.bytes();
        let cost = fuel::for_read(
            entries,
            self.store.bytes_loaded().saturating_sub(before).max(bytes as u64),
        );
        if self.backlog.is_long(cost, cx.is_strained(), cx.now)
            && read.reader.caller.role != Role::Operator
        {
            self.backlog.note_long_run(cx.now);
        }
        self.backlog.charge(&read.reader.caller, cost, cx.now);
        let needed = if is_cut_short { bytes.max(PAGE_BYTES_MAX) } else { bytes };
        let found = match read.query {
            Query::Scan(..) => found,
            _ if needed > room => {
                let outline = outline(found, &read.reader.caller.name);
                Found::TooLarge { bytes: needed as u32, outline }
            }
            _ => found,
        };
        cx.send(read.gateway, Message::Found { read: read.serial, found: Box::new(found) });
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

/// Up to `limit` entries of one history, none of them above `cut`, and whether more would have
/// followed but for `bytes_max`. There is always room for the first.
fn page(
    mut fetch: impl FnMut(Seq, usize) -> StoreResult<Vec<Entry>>,
    after: Seq,
    limit: usize,
    cut: HistoryId,
    bytes_max: usize,
) -> StoreResult<(Vec<Entry>, bool)> {
    let (mut page, mut bytes, mut largest) = (Vec::<Entry>::new(), 0, 0);
    loop {
        let may_fit = bytes_max.saturating_sub(bytes).checked_div(largest);
        let wanted = may_fit.map_or(ENTRIES_IN_FIRST_FETCH, |count| count + 1);
        let (had, wanted) = (page.len(), wanted.min(ENTRIES_PER_FETCH).min(limit - page.len()));
        let fetched = fetch(page.last().map_or(after, |last| last.seq), wanted)?;
        for entry in fetched.into_iter().take_while(|entry| entry.history_id <= cut) {
            (bytes, largest) = (bytes + entry_bytes(&entry), largest.max(entry_bytes(&entry)));
            if bytes > bytes_max && !page.is_empty() {
                return Ok((page, true));
            }
            page.push(entry);
        }
        if page.len() == limit || page.len() < had + wanted {
            return Ok((page, false));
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
        let (page, _) = page(fetch, Seq(after), limit, cut, PAGE_BYTES_MAX).unwrap();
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
