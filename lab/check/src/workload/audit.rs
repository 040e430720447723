//! The closing audit: the feed, every history and every object at one last cut, and every receipt.
//!
//! A request that ended unknown may still commit at any time. Fixing the cut first makes that
//! harmless: a receipt that is missing afterwards proves that its request is not below the cut.

use std::collections::{BTreeSet, VecDeque};

use serde::Deserialize;

use super::letters::{self, Letters};
use crate::answer::{Answer, Settled};
use crate::probe::Request;
use crate::record::{Call, Record};

const PAGE_ENTRIES: u64 = 200;

pub struct Audit {
    /// What the ids of this run's objects have in them.
    mark: String,
    /// The feed starts after this.
    since: Option<String>,
    cells: BTreeSet<String>,
    keys: BTreeSet<(String, String)>,
    /// Until it is time for the cut.
    letters: Option<Letters>,
    cut: Option<String>,
    queue: VecDeque<Call>,
    open_calls: usize,
}

impl Audit {
    pub fn new(record: &Record, label: &str, since: Option<String>) -> Audit {
        let (mut cells, mut keys) = (BTreeSet::new(), BTreeSet::new());
        for exchange in &record.exchanges {
            let Call::Send { object, arguments, key, .. } = &exchange.call else { continue };
            keys.insert((object.clone(), key.clone()));
            cells.insert(object.clone());
            if let Ok(request) = Request::deserialize(arguments) {
                let targets = request.steps.iter().flat_map(|step| step.targets());
                cells.extend(targets.map(str::to_owned));
            }
        }
        let (letters, calls) = Letters::new(record);
        Audit {
            mark: format!(":{label}-"),
            since,
            cells,
            keys,
            letters: Some(letters),
            cut: None,
            queue: calls.into(),
            open_calls: 0,
        }
    }

    pub fn next_call(&mut self, now_us: u64) -> Option<Call> {
        if self.queue.is_empty()
            && self.open_calls == 0
            && let Some(letters) = &mut self.letters
        {
            self.queue = letters.next_round(now_us).into();
            if self.queue.is_empty() {
                self.letters = None;
                self.queue.push_back(Call::Now);
            }
        }
        let call = self.queue.pop_front()?;
        self.open_calls += 1;
        Some(call)
    }

    pub fn handle_answer(&mut self, call: Call, answer: &Answer) {
        self.open_calls -= 1;
        if let Some(letters) = &mut self.letters {
            letters.handle_answer(&call, answer);
        }
        match (call, answer) {
            (call, Answer::Aborted | Answer::Unknown) => self.queue.push_back(call),
            (_, Answer::Now(cut)) => self.ask_everything(cut),
            // Only the feed can tell of an object whose name a script computed.
            (Call::Feed { at, .. }, Answer::Feed(page)) => {
                for (object, _) in page.transactions.iter().flat_map(Settled::cells) {
                    if object.contains(&self.mark) && self.cells.insert(object.to_owned()) {
                        self.queue.extend(read_back(object, &at));
                    }
                }
                if !page.caught_up {
                    self.queue.push_front(Call::Feed { after: Some(page.next.clone()), at });
                }
            }
            (_, Answer::Decided(decision)) if self.cut.is_some() => {
                let trails = decision.letters.iter().map(|id| letters::trail(id, self.cut.clone()));
                self.queue.extend(trails);
            }
            (Call::History { object, after, limit, at }, Answer::Page(entries))
                if !entries.is_empty() =>
            {
                let after = after + entries.len() as u64;
                self.queue.push_front(Call::History { object, after, limit, at });
            }
            _ => {}
        }
    }

    pub fn is_finished(&self) -> bool {
        self.letters.is_none() && self.queue.is_empty() && self.open_calls == 0
    }

    fn ask_everything(&mut self, cut: &str) {
        self.cut = Some(cut.to_owned());
        self.queue.push_back(Call::Feed { after: self.since.clone(), at: cut.to_owned() });
        self.queue.extend(self.cells.iter().flat_map(|object| read_back(object, cut)));
        let keys = std::mem::take(&mut self.keys);
        self.queue.extend(keys.into_iter().map(|(object, key)| Call::Receipt { object, key }));
    }
}

fn read_back(object: &str, cut: &str) -> [Call; 2] {
    let (object, at) = (object.to_owned(), Some(cut.to_owned()));
    let get = Call::Get { object: object.clone(), at: at.clone() };
    [get, Call::History { object, after: 0, limit: PAGE_ENTRIES, at }]
}
