//! The requests for history.
//!
//! Until a landmark covers a range's last transaction, its pages repeat that transaction, to show that the
//! cluster has not gone back in time. Some cannot: half of a split has none of its own at first, and a quiet
//! range's may be far back. Such a page waits for a [`Check`] of that transaction, however long that takes.

use futures_util::future::try_join_all;
use hopwire_backup::{Delivery, Id, KeyRange};
use hopwire_client::{Client, Error, Response};
use tokio::time::{Instant, sleep_until};

use crate::beat::Beats;
use crate::read_ahead::{Answer, ReadAhead, Wanted};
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
    pub ahead: ReadAhead,
    /// For a follower, the latest cut that a node of the range has called passed.
    pub passed: Option<Id>,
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
        let answer = match self.next_span().await {
            Some(answer) => Ok(answer),
            None => self.next_page().await.inspect(|it| self.ahead.learn_from(&it.delivery)),
        };
        let delivery = answer.map(|Answer { delivery, passed }| {
            self.passed = self.passed.map(|known| known.max(passed));
            delivery
        });
        Fetched::Page(self.into(), delivery)
    }

    async fn next_span(&mut self) -> Option<Answer> {
        let Self { keys, after, reach, .. } = *self;
        // To ask for a fresh cut first would leave a busy range with one page in flight for a round trip.
        self.cut = self.cut.or(self.passed.filter(|&it| self.ahead.has_work(reach, it)));
        let (cut, horizon) = (self.cut?, self.cut.max(self.passed)?);
        let ask = |after, at| {
            let mut source = self.source.next_connection();
            async move { source.ask(|client| page(client, keys, after, Some(at))).await }
        };
        self.ahead.next(Wanted { after, reach, cut, horizon }, ask).await
    }

    async fn next_page(&mut self) -> Result<Answer, Error> {
        let (keys, after, cut) = (self.keys, self.after, self.cut);
        if after < self.reach {
            if let Some(answer) = old_page(&mut self.source, keys, after, cut).await? {
                return Ok(answer);
            }
            (self.after, self.is_far_from_last) = (self.reach, true);
        }
        let after = self.after;
        self.source.ask(|client| page(client, keys, after, cut)).await
    }
}

impl Check {
    pub async fn run(mut self) -> Fetched {
        let (after, through) = self.span;
        let pages = self.parts.iter_mut().map(|&mut (keys, ref mut source)| async move {
            Ok(source.ask(|client| page(client, keys, after, Some(through))).await?.delivery)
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
) -> Result<Option<Answer>, Error> {
    let request = |client| async move {
        match page(client, keys, after, at).await {
            Err(Error::Answered(problem)) if problem.code == "archive_unavailable" => Ok(None),
            answer => answer.map(Some),
        }
    };
    source.ask(request).await
}

async fn page(client: Client, keys: KeyRange, after: Id, at: Option<Id>) -> Result<Answer, Error> {
    let (KeyRange { first, last }, at) =
        (keys, at.map(|cut| format!("&at={cut}")).unwrap_or_default());
    let path = format!("/history?first={first}&last={last}&after={after}{at}");
    let Response { body, time, .. } = client.backup_part(&path).await?;
    let delivery = Delivery::decode(&body).map_err(|error| Error::Malformed(error.to_string()))?;
    let passed = Id::new(time.unwrap_or(0).saturating_mul(1_000_000), 0);
    Ok(Answer { delivery, passed })
}
