//! The requests for history.
//!
//! Until a landmark covers a range's last transaction, its pages repeat that transaction, to show that the
//! cluster has not gone back in time. Some cannot: half of a split has none of its own at first, and a quiet
//! range's may be far back. Such a page waits for a [`Check`] of that transaction, however long that takes.

use futures_util::future::try_join_all;
use hopwire_backup::{Delivery, Id, KeyRange};
use hopwire_client::{Client, Error};
use tokio::time::{Instant, sleep_until};

use crate::beat::Beats;
use crate::source::Source;

/// One range's next request.
pub struct Fetch {
    pub keys: KeyRange,
    /// The nodes that `source` prefers.
    pub urls: Vec<String>,
    pub source: Source,
    /// Up to here the backup has its rows.
    pub reach: Id,
    /// Where the page begins, which is earlier if it is to repeat a transaction.
    pub after: Id,
    /// The cut that it is on its way to. `None` asks for a fresh one.
    pub cut: Option<Id>,
    /// The beat at which it asks for that cut, or has asked.
    pub beat: Instant,
    /// Whether its last transaction is a whole page back, or in an archive that does not answer.
    pub is_far_from_last: bool,
}

/// Fetches a range's last transaction again, for all the pages that wait for it.
pub struct Check {
    pub keys: KeyRange,
    pub span: (Id, Id),
    /// Today's ranges within `keys`. They are asked side by side, where a node would ask one after another.
    pub parts: Vec<(KeyRange, Source)>,
    pub waiting: Vec<(Fetch, Delivery)>,
}

pub enum Fetched {
    Page(Box<Fetch>, Result<Delivery, Error>),
    Past(Check, Result<Vec<Delivery>, Error>),
}

impl Fetch {
    pub async fn run(mut self, beats: Beats) -> Fetched {
        if self.cut.is_none() {
            sleep_until(self.beat).await;
            self.beat = beats.last();
        }
        let (keys, after, cut) = (self.keys, self.after, self.cut);
        if after < self.reach {
            if let Some(answer) = old_page(&mut self.source, keys, after, cut).await.transpose() {
                return Fetched::Page(self.into(), answer);
            }
            (self.after, self.is_far_from_last) = (self.reach, true);
        }
        let after = self.after;
        let answer = self.source.ask(|client| page(client, keys, after, cut)).await;
        Fetched::Page(self.into(), answer)
    }
}

impl Check {
    pub async fn run(mut self) -> Fetched {
        let (after, through) = self.span;
        let pages = self.parts.iter_mut().map(|&mut (keys, ref mut source)| async move {
            source.ask(|client| page(client, keys, after, Some(through))).await
        });
        let answer = try_join_all(pages).await;
        Fetched::Past(self, answer)
    }
}

/// A page that begins with what the backup has. `None` if that is in an archive which does not answer.
async fn old_page(
    source: &mut Source,
    keys: KeyRange,
    after: Id,
    at: Option<Id>,
) -> Result<Option<Delivery>, Error> {
    let request = |client| async move {
        match page(client, keys, after, at).await {
            Err(Error::Answered(problem)) if problem.code == "archive_unavailable" => Ok(None),
            answer => answer.map(Some),
        }
    };
    source.ask(request).await
}

async fn page(
    client: Client,
    keys: KeyRange,
    after: Id,
    at: Option<Id>,
) -> Result<Delivery, Error> {
    let (KeyRange { first, last }, at) =
        (keys, at.map(|cut| format!("&at={cut}")).unwrap_or_default());
    let path = format!("/history?first={first}&last={last}&after={after}{at}");
    let body = client.backup_part(&path).await?.body;
    Delivery::decode(&body).map_err(|error| Error::Malformed(error.to_string()))
}
