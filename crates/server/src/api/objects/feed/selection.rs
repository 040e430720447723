//! Puts a page's transactions together from a stretch of each controller.

use hopwire_model::encoding::decode;
use hopwire_model::{HistoryId, Item, ObjectId, Stretch, Transaction};

use super::pace::Pace;
use super::{record_if_whole, unsound};
use crate::api::problem::Problem;

/// As stored. JSON is usually under three times as long, so such a page is seldom written twice.
const PAGE_BYTES: usize = 2560 << 10;

/// What a page is to hold.
pub struct Selection {
    pub after: HistoryId,
    pub at: HistoryId,
    pub kinds: Option<Vec<String>>,
    pub limit: usize,
    /// The bytes that each controller was asked for.
    pub share: usize,
}

pub struct Selected {
    pub transactions: Vec<Transaction>,
    /// No other transaction up to here belongs in the page.
    pub through: HistoryId,
    pub pace: Pace,
}

impl Selection {
    pub fn of(&self, stretches: &[Stretch]) -> Result<Selected, Problem> {
        let mut through = stretches.iter().map(|it| it.through).min().unwrap_or_default();
        let mut rows = Vec::new();
        for stretch in stretches {
            rows.extend(stretch.rows().map_err(unsound)?.into_iter().filter(|it| it.0 <= through));
        }
        rows.sort_by_key(|(id, _)| *id);
        let (mut transactions, mut bytes) = (Vec::<Transaction>::new(), 0);
        for rows in rows.chunk_by(|a, b| a.0 == b.0) {
            if transactions.len() == self.limit || bytes >= PAGE_BYTES {
                through = transactions.last().expect("the page is full").id;
                break;
            }
            let items: Result<Vec<Item>, _> = rows.iter().map(|(_, item)| decode(item)).collect();
            let transaction = Transaction::of(rows[0].0, items.map_err(unsound)?);
            if self.includes(&transaction) {
                bytes += rows.iter().map(|(_, item)| item.len()).sum::<usize>();
                transactions.push(transaction);
            }
        }
        let pace = if through < self.at {
            // A long quiet spell may have come before its first row.
            let start = rows.first().map_or(self.after, |(id, _)| *id);
            Pace::after(through.time.since(start.time), 1.0)
        } else {
            let longest = stretches.iter().map(Stretch::bytes).max().unwrap_or(0);
            let parts =
                [(transactions.len(), self.limit), (bytes, PAGE_BYTES), (longest, self.share)];
            let fullness = parts.map(|(used, room)| used as f64 / room as f64);
            Pace::after(
                through.time.since(self.after.time),
                fullness.into_iter().fold(0.0, f64::max),
            )
        };
        Ok(Selected { transactions, through, pace })
    }

    /// One that is not whole always counts, since what it has lost may have been of these kinds.
    fn includes(&self, transaction: &Transaction) -> bool {
        let Some(kinds) = &self.kinds else { return true };
        let is_wanted = |object: &ObjectId| kinds.iter().any(|kind| kind == object.kind());
        record_if_whole(transaction)
            .is_none_or(|it| is_wanted(&it.call.object) || it.appended.iter().any(is_wanted))
    }
}
