//! Where the record comes from, a window at a time.

use std::ops::ControlFlow;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use hopwire_model::{Digest, HistoryId, Item, ObjectId, Retentions, Time, Transaction, encoding};
use rayon::prelude::*;

use crate::export::FirstRuns;
use crate::{Error, Finding, Programs, Result};

/// Far above anything that the VM's limits allow.
const ITEM_BYTES_MAX: usize = 16 << 20;

pub trait Source: Send {
    /// It has the record only after this.
    fn start(&self) -> HistoryId {
        HistoryId::default()
    }

    /// The cut up to which it has the record.
    fn end(&self) -> HistoryId;

    /// Every version that a transaction up to there can have run.
    fn programs(&self) -> &Programs;

    /// The transactions that follow `after`, as far towards `through` as fits in memory with ease.
    fn read(&mut self, after: HistoryId, through: HistoryId) -> Result<Window>;

    /// People query an export's files, so all of them must be right, whatever was audited before.
    fn is_export(&self) -> bool {
        false
    }

    /// What is wrong with it that no window up to its end shows.
    fn check_the_rest(&self) -> Result<Vec<Finding>> {
        Ok(Vec::new())
    }

    /// The first transaction after `cut` that a query of its files would show, even beyond its end.
    fn first_shown_after(&self, _cut: HistoryId) -> Result<Option<HistoryId>> {
        Ok(None)
    }

    /// The cut up to which its files claim to have everything, even beyond its end.
    fn cut_shown(&self) -> Option<HistoryId> {
        None
    }

    /// Every version that had run by `cut`, if it can tell without being read from the beginning.
    fn versions_run_by(&self, _cut: HistoryId) -> Option<FirstRuns> {
        None
    }

    /// How long it says that receipts are kept. That is not in the record, so an export cannot.
    fn receipt_retention(&self) -> Option<Duration> {
        None
    }
}

#[derive(Default)]
pub struct Window {
    pub through: HistoryId,
    /// In identifier order.
    pub transactions: Vec<Transaction>,
    /// What was wrong with the way they were stored.
    pub findings: Vec<Finding>,
    /// Under which a cluster says that receipts had expired by then.
    pub retentions: Retentions,
    /// If an export's rows depend on them: its start, and the versions that it says had run by then.
    pub earlier_versions: Option<(HistoryId, Vec<Digest>)>,
}

/// How far a long read has come.
pub struct Headway {
    pub transactions: u64,
    /// Of the time between the first transaction read and the cut.
    pub fraction: f64,
}

/// Is told of headway, and may break off the work.
pub type Watcher<'a> = &'a mut dyn FnMut(Headway) -> ControlFlow<()>;

/// An item as a source read it, and what was wrong with that. Either may be missing.
pub(crate) type Reading = (Option<Item>, Option<Finding>);

impl Window {
    pub(crate) fn of(through: HistoryId, readings: Vec<Reading>) -> Self {
        let findings = readings.par_iter().filter_map(|(_, finding)| finding.clone()).collect();
        let mut items: Vec<_> = readings.into_par_iter().map(|(item, _)| item).collect();
        let id = |item: &Option<Item>| item.as_ref().map(Item::history_id);
        items.par_sort_by_key(id);
        let groups = items.par_chunk_by_mut(|a, b| id(a) == id(b));
        let transactions = groups.filter_map(|group| {
            Some(Transaction::of(id(&group[0])?, group.iter_mut().filter_map(Option::take)))
        });
        Self { through, transactions: transactions.collect(), findings, ..Self::default() }
    }
}

/// `None` for bytes that no replica can have written.
pub(crate) fn decode_item(bytes: &[u8]) -> Option<Item> {
    decode_item_by(bytes, |bytes| encoding::decode(bytes).ok())
}

pub(crate) fn decode_item_by(
    bytes: &[u8],
    decode: impl FnOnce(&[u8]) -> Option<Item>,
) -> Option<Item> {
    let item = decode(bytes).filter(|_| bytes.len() <= ITEM_BYTES_MAX)?;
    item.object().as_str().parse::<ObjectId>().is_ok().then_some(item)
}

/// Follows one pass over the record, for a [`Watcher`].
pub(crate) struct Pass<'a> {
    end: Time,
    start: Option<Time>,
    transactions: u64,
    watcher: Watcher<'a>,
}

impl<'a> Pass<'a> {
    pub fn new(end: HistoryId, watcher: Watcher<'a>) -> Self {
        Self { end: end.time, start: None, transactions: 0, watcher }
    }

    /// Gives `take` each window from `after` to `through`, while another thread reads the next.
    pub fn stream(
        &mut self,
        source: &mut dyn Source,
        (mut after, through): (HistoryId, HistoryId),
        mut take: impl FnMut(Window) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        thread::scope(|scope| {
            let (sender, windows) = mpsc::sync_channel(1);
            scope.spawn(move || {
                while after < through {
                    let window = source.read(after, through);
                    after = window.as_ref().map_or(through, |window| window.through);
                    if sender.send(window).is_err() {
                        break;
                    }
                }
            });
            for window in windows {
                let window = window?;
                let headway = self.count(&window);
                if take(window)?.is_break() {
                    break;
                }
                if (self.watcher)(headway).is_break() {
                    return Err(Error::Interrupted);
                }
            }
            Ok(())
        })
    }

    /// Reads a span, for a digest or a copy. Those would pass for the original, so they
    /// are not made of a source that shows anything but its transactions.
    pub fn read_well_formed(
        &mut self,
        source: &mut dyn Source,
        span: (HistoryId, HistoryId),
        mut take: impl FnMut(Window) -> Result<()>,
    ) -> Result<()> {
        let refuse = |findings: &[Finding]| match findings.first() {
            Some(finding) => Err(Error::Malformed(Box::new(finding.clone()))),
            None => Ok(()),
        };
        self.stream(source, span, |window| {
            refuse(&window.findings)?;
            take(window).map(ControlFlow::Continue)
        })?;
        refuse(&source.check_the_rest()?)
    }

    fn count(&mut self, window: &Window) -> Headway {
        self.transactions += window.transactions.len() as u64;
        self.start = self.start.or(window.transactions.first().map(|first| first.id.time));
        let since_start = |time: Time| time.since(self.start.unwrap_or(time)).as_secs_f64();
        let fraction = since_start(window.through.time) / since_start(self.end).max(f64::EPSILON);
        Headway { transactions: self.transactions, fraction }
    }
}
