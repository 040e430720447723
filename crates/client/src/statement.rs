//! Reading a history as a statement.

use serde::{Deserialize, Serialize};

use crate::client::escaped;
use crate::{Client, Entry, Error};

/// Which part of a statement to read. The default is its start, oldest first, as of now.
#[derive(Clone, Copy, Debug, Default)]
pub struct StatementPart<'a> {
    /// Newest first.
    pub descending: bool,
    /// Only the entries above this sequence number. For the next page, give the last one's last.
    pub after: Option<u64>,
    /// Only those below this. It is the one to give for the next page if `descending`.
    pub before: Option<u64>,
    /// Only those from this date or time on.
    pub from: Option<&'a str>,
    /// Only those before this date or time.
    pub to: Option<&'a str>,
    /// At most this many. The node has a limit of its own.
    pub limit: Option<u32>,
    /// The cut to read at.
    pub at: Option<&'a str>,
}

/// A page of a statement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatementPage {
    /// There are none beyond the end.
    pub entries: Vec<StatementEntry>,
    /// The cut that was read. Give it with the next page.
    pub at: String,
}

/// An entry of a history, with its amounts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatementEntry {
    /// For each tally, they add up to its change. `None` if the caller may not read the entry before.
    pub lines: Option<Vec<Line>>,
    /// The rest of it.
    #[serde(flatten)]
    pub entry: Entry,
}

/// One amount that was added to a tally.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// The tally's name.
    pub tally: String,
    /// It is negative if it was taken away.
    pub amount: i128,
    /// The tally after this line.
    pub balance: i128,
    /// The handler that ran. This and the next two are `None` unless the program used `post`.
    pub message: Option<String>,
    /// Whom it came from or went to.
    pub counterparty: Option<String>,
    /// The payment's reference.
    #[serde(rename = "ref")]
    pub reference: Option<String>,
}

impl Client {
    /// One page of an object's history, with what each entry added to its tallies.
    pub async fn statement_page(
        &self,
        object: &str,
        part: StatementPart<'_>,
    ) -> Result<StatementPage, Error> {
        let StatementPart { descending, after, before, from, to, limit, at } = part;
        let mut path = format!("/v1/objects/{}/history/changes?order=", escaped(object));
        path += if descending { "desc" } else { "asc" };
        for (name, number) in
            [("after", after), ("before", before), ("limit", limit.map(u64::from))]
        {
            path.extend(number.map(|number| format!("&{name}={number}")));
        }
        for (name, cut) in [("from", from), ("to", to), ("at", at)] {
            path.extend(cut.map(|cut| format!("&{name}={}", escaped(cut))));
        }
        self.fetch(&path).await?.about(Some(object), None)?.success()?.json()
    }

    /// All that [`Self::statement_page`] would page through at one cut, up to `part.limit` entries.
    pub async fn statement(
        &self,
        object: &str,
        mut part: StatementPart<'_>,
    ) -> Result<Vec<StatementEntry>, Error> {
        let (mut left, mut at) = (part.limit.unwrap_or(u32::MAX), part.at.map(String::from));
        let mut entries = Vec::new();
        while left > 0 {
            let wanted = StatementPart { limit: Some(left), at: at.as_deref(), ..part };
            let page = self.statement_page(object, wanted).await?;
            let Some(last) = page.entries.last() else { break };
            *(if part.descending { &mut part.before } else { &mut part.after }) =
                Some(last.entry.seq);
            (left, at) = (left.saturating_sub(page.entries.len() as u32), Some(page.at));
            entries.extend(page.entries);
        }
        Ok(entries)
    }
}
