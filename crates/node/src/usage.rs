//! Sums what each member has stored, over all controllers.
//!
//! Leaders report their controllers' counts to the directory's nodes, and every node asks one of those
//! for the totals. None of it is saved or acknowledged: it is all said again each round, a page at a
//! time, and whoever hears a count keeps the higher.

use std::collections::BTreeMap;
use std::sync::Arc;

use compact_str::CompactString;
use hopwire_model::{ControllerId, GroupId, Moment, StoredBytes};
use hopwire_protocol::{Message, ToNode};
use hopwire_task::{Outputs, View};

#[derive(Default)]
pub struct Usage {
    /// Of this node's controllers, and beside the directory of all.
    counts: BTreeMap<ControllerId, Count>,
    /// Of those counts.
    sums: StoredBytes,
    /// The sums, or what another node has said if that is more.
    totals: StoredBytes,
    published: Arc<StoredBytes>,
    heard_through: CompactString,
    rounds: usize,
    next_round: Moment,
}

#[derive(Default)]
struct Count {
    stored: StoredBytes,
    reported_through: CompactString,
}

impl Usage {
    pub fn hear_count(&mut self, controller: ControllerId, stored: &StoredBytes) {
        let known = &mut self.counts.entry(controller).or_default().stored;
        for (member, bytes) in stored.iter() {
            if let gain @ 1.. = known.raise(member, bytes) {
                self.totals.raise(member, self.sums.add(member, gain));
            }
        }
    }

    pub fn totals_after(&self, member: &str) -> StoredBytes {
        self.totals.page_after(member)
    }

    pub fn hear_totals(&mut self, page: &StoredBytes) {
        page.iter().for_each(|(member, bytes)| _ = self.totals.raise(member, bytes));
        self.heard_through = page.end_of_page();
        if *self.published != self.totals {
            self.published = Arc::new(self.totals.clone());
        }
    }

    pub fn totals(&self) -> Arc<StoredBytes> {
        self.published.clone()
    }

    /// It has no wake-up of its own: housekeeping's are frequent enough.
    pub fn advance(
        &mut self,
        leads: impl Fn(ControllerId) -> bool,
        view: &View,
        out: &mut Outputs,
    ) {
        if view.now < self.next_round {
            return;
        }
        (self.next_round, self.rounds) = (view.now + view.timing.sum_stored_every, self.rounds + 1);
        let collectors = Vec::from_iter(view.placement().replicas(GroupId::Directory).nodes());
        for (&controller, count) in self.counts.iter_mut().filter(|(it, _)| leads(**it)) {
            let page = count.next_page();
            for &to in &collectors {
                out.send(to, Message::Node(ToNode::Stored(controller, page.clone())));
            }
        }
        let in_turn = collectors.iter().cycle().skip(self.rounds % collectors.len());
        if let Some(&to) = in_turn.take(collectors.len()).find(|it| !view.peers.is_suspect(**it)) {
            out.send(to, Message::Node(ToNode::AskTotals(self.heard_through.clone())));
        }
    }
}

impl Count {
    fn next_page(&mut self) -> StoredBytes {
        let page = self.stored.page_after(&self.reported_through);
        self.reported_through = page.end_of_page();
        page
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn each_of(members: u32, bytes: u64) -> StoredBytes {
        let mut stored = StoredBytes::default();
        (0..members).for_each(|member| _ = stored.add(&format!("firm{member}"), bytes));
        stored
    }

    #[test]
    fn a_count_that_is_repeated_or_late_adds_nothing() {
        let mut usage = Usage::default();
        for (controller, bytes) in [(0, 5), (1, 20), (0, 7), (0, 7), (0, 5)] {
            usage.hear_count(ControllerId(controller), &each_of(1, bytes));
        }
        usage.hear_totals(&each_of(1, 25));
        assert_eq!(*usage.totals(), each_of(1, 27));
    }

    #[test]
    fn the_totals_of_many_members_arrive_page_by_page_and_keep_rising() {
        let (mut count, [mut collector, mut asker]) = (Count::default(), <[Usage; 2]>::default());
        for bytes in [1, 2] {
            count.stored = each_of(10_000, bytes);
            for _ in 0..3 {
                assert_ne!(*asker.totals(), count.stored);
                collector.hear_count(ControllerId(0), &count.next_page());
                asker.hear_totals(&collector.totals_after(&asker.heard_through));
            }
            assert_eq!(*asker.totals(), count.stored);
        }
    }
}
