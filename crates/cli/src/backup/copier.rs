//! The copying. Each range of keys is fetched by itself, so one that is down holds up no other.
//!
//! A range is read up to a fresh cut, which its node chooses, and then again. At every tick the
//! catalog is brought up to date, and only then are the pages committed. So the backup has the
//! program of every transaction in it.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Result, anyhow};
use hopwire_backup::{
    Backup, Catalog, Delivery, Id, Identity, KeyRange, Offer, Place, Report, Writer,
};
use hopwire_client::{Client, Error};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::inspector::{self, News};
use super::progress::{Progress, Subject};
use super::reporter::Reporter;
use super::source::{Source, may_pass};

const TICK: Duration = Duration::from_millis(250);
/// Each costs an idle controller one write to its log.
const FRESH_CUT_EVERY: Duration = Duration::from_millis(500);

pub struct Copier {
    given: Source,
    writer: Writer,
    follows: bool,
    progress: Progress,
    reporter: Reporter,
    /// From a follower's inspector, once there is a backup to inspect.
    news: Option<Receiver<News>>,
    /// Whether its modules were read back since the start, or the last failure.
    has_checked_modules: bool,
}

/// One range's next request.
struct Fetch {
    keys: KeyRange,
    source: Source,
    after: Id,
    /// The cut that it is on its way to. `None` asks for a fresh one.
    cut: Option<Id>,
    /// When it may ask for that.
    fresh_cut_at: Instant,
    past: Past,
}

/// A range's pages show whether the cluster has gone back in time, by repeating its last transaction.
/// Half of a split has none at first. So its parent's is fetched: at the start, and before its first rows count.
#[derive(Clone, Copy, PartialEq)]
enum Past {
    ToCheck((KeyRange, Id)),
    JustChecked,
    Unchecked,
}

type Fetches = JoinSet<(Fetch, Result<Delivery, Error>)>;

impl Copier {
    pub async fn open(
        client: Client,
        place: &Place,
        follows: bool,
        patience: Duration,
        mut progress: Progress,
    ) -> Result<Self> {
        let mut given = Source::new(&client, patience);
        if follows {
            progress.warn_when_behind();
        }
        // A follower that resumes waits for its cluster. A new one may have been given a wrong URL.
        let resumes = LazyCell::new(|| follows && Backup::open_at(place).is_ok());
        let offer = loop {
            match offer_of(&mut given).await {
                Err(error) if may_pass(&error) && *resumes => progress.failed(Subject::All, &error),
                offer => break offer?,
            }
        };
        let writer = Writer::open_at(place, offer.identity)?;
        Ok(Self {
            given,
            writer,
            follows,
            progress,
            reporter: Reporter::new(client),
            news: None,
            has_checked_modules: false,
        })
    }

    pub async fn run(mut self) -> Result<()> {
        let (mut nodes, mut has_failed) = (self.given.clone(), false);
        loop {
            let copied = self.copy(&mut nodes, has_failed).await;
            has_failed = copied.is_err();
            match copied {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(error) if self.follows && is_passing(&error) => {
                    self.progress.failed(Subject::All, &error);
                    sleep(TICK).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Goes on from what is committed. Says whether it is done: if not, the ranges have moved.
    async fn copy(&mut self, nodes: &mut Source, after_failure: bool) -> Result<bool> {
        if after_failure {
            self.has_checked_modules = false;
            self.writer.roll_back()?;
        }
        let offer = offer_of(nodes).await?;
        *nodes = self.given.preferring(offer.ranges.iter().flat_map(|range| &range.urls))?;
        self.copy_catalog(&offer, nodes, true).await?;
        self.writer.commit()?;
        if self.follows && self.news.is_none() {
            self.news = Some(inspector::start(self.writer.place().clone()));
        }
        let mut fetches = Fetches::new();
        for range in &offer.ranges {
            let (keys, source) = (range.keys, self.given.preferring(&range.urls)?);
            let after = self.writer.resume_after(keys);
            let past = self.writer.inherited_past(keys).map_or(Past::Unchecked, Past::ToCheck);
            fetches.spawn(
                Fetch { keys, source, after, cut: None, fresh_cut_at: Instant::now(), past }.run(),
            );
        }
        let mut given_up = BTreeMap::new();
        loop {
            let tick = Instant::now() + TICK;
            while let Ok(Some(fetched)) = timeout_at(tick, fetches.join_next()).await {
                let (fetch, delivery) = fetched?;
                let (keys, subject) = (fetch.keys, Subject::Keys(fetch.keys));
                let next = match delivery {
                    Ok(delivery) => self.take(fetch, delivery)?,
                    Err(error) if !may_pass(&error) => return Err(error.into()),
                    Err(error) if self.follows => {
                        self.progress.failed(subject, &error);
                        Some(fetch)
                    }
                    Err(error) => {
                        given_up.insert(keys, error);
                        None
                    }
                };
                if let Some(next) = next {
                    fetches.spawn(next.run());
                }
                if Instant::now() >= tick {
                    break;
                }
            }
            let latest = offer_of(nodes).await?;
            self.copy_catalog(&latest, nodes, false).await?;
            if self.follows { self.writer.keep_up() } else { self.writer.commit() }?;
            self.progress.recovered(Subject::All);
            while let Some(news) = self.news.as_ref().and_then(|it| it.try_recv().ok()) {
                match news {
                    News::Verdict(verdict) => self.heed(verdict)?,
                    News::Scrubbed(position) => self.writer.note_scrubbed(position),
                }
            }
            if fetches.is_empty() {
                self.heed(inspector::inspect(self.writer.place(), self.given.patience))?;
                return self.finish(given_up).map(|()| true);
            }
            self.progress.advanced(&self.writer, self.follows)?;
            if let Some(cut) = self.writer.cut().filter(|_| self.follows) {
                let report = Report { cluster: latest.identity.cluster, cut };
                self.reporter.report(report, &latest.nodes)?;
            }
            if latest.ranges != offer.ranges {
                return Ok(false);
            }
        }
    }

    /// A backup that cannot be restored reports no more cuts.
    fn heed(&mut self, verdict: hopwire_backup::Result<()>) -> Result<()> {
        match verdict {
            Ok(()) => self.progress.recovered(Subject::Inspection),
            Err(error) if self.follows && self.writer.place().is_outage(&error) => {
                self.progress.failed(Subject::Inspection, &error);
            }
            Err(error) => {
                use hopwire_backup::Error::{Damaged, Io};
                if matches!(error, Damaged { .. } | Io { .. })
                    && !self.writer.place().is_outage(&error)
                {
                    // If this fails, the next run finds the damage as this one did.
                    let _ = self.writer.mark_as_suspect();
                }
                return Err(error.into());
            }
        }
        Ok(())
    }

    /// Gives the range's next request, unless it is done.
    fn take(&mut self, fetch: Fetch, delivery: Delivery) -> Result<Option<Fetch>> {
        let Delivery { identity, cut, expiry, retentions, page } = delivery;
        self.writer.check_is_of(identity)?;
        if let Past::ToCheck(_) = fetch.past {
            self.writer.check_past(&page)?;
            let (past, fresh_cut_at) = (Past::JustChecked, Instant::now());
            return Ok(Some(Fetch { past, fresh_cut_at, ..fetch }));
        }
        if fetch.past == Past::Unchecked
            && page.bytes() > 0
            && let Some(inherited) = self.writer.inherited_past(fetch.keys)
        {
            let (past, fresh_cut_at) = (Past::ToCheck(inherited), Instant::now());
            return Ok(Some(Fetch { past, fresh_cut_at, ..fetch }));
        }
        let after = self.writer.append(&page, expiry)?;
        self.writer.note_retentions(retentions);
        self.progress.fetched(fetch.keys, cut, (fetch.fresh_cut_at - FRESH_CUT_EVERY).into_std());
        let cut = Some(cut).filter(|&cut| page.through < cut);
        Ok((self.follows || cut.is_some()).then_some(Fetch {
            after,
            cut,
            past: Past::Unchecked,
            ..fetch
        }))
    }

    /// `afresh` fetches it even if its version is the backup's. The first call mends a damaged module.
    async fn copy_catalog(
        &mut self,
        offer: &Offer,
        nodes: &mut Source,
        afresh: bool,
    ) -> Result<()> {
        self.writer.check_is_of(offer.identity)?;
        let is_offered =
            |it: &Catalog| (it.version, &it.settings) == (offer.catalog_version, &offer.settings);
        if !afresh && self.writer.catalog().is_some_and(is_offered) {
            return Ok(());
        }
        let (identity, catalog): (Identity, Catalog) =
            nodes.ask(|client| async move { client.backup_part("/catalog").await?.json() }).await?;
        self.writer.check_is_of(identity)?;
        let (listed, mut lacking): (Vec<_>, Vec<_>) =
            catalog.programs.iter().map(|it| it.hash).partition(|&it| self.writer.lists_module(it));
        if !std::mem::replace(&mut self.has_checked_modules, true) {
            lacking.extend(self.writer.lacking_modules(&listed));
        }
        for hash in lacking {
            let hash = &hash.to_string();
            let module = nodes.ask(|client| async move { client.module(hash).await }).await?;
            self.writer.add_module(&module)?;
        }
        if self.writer.catalog() != Some(&catalog) {
            self.writer.set_catalog(catalog)?;
        }
        Ok(())
    }

    fn finish(&mut self, mut given_up: BTreeMap<KeyRange, Error>) -> Result<()> {
        let count = given_up.len();
        let Some((_, error)) = given_up.pop_first() else {
            return self.progress.finished(&self.writer);
        };
        Err(anyhow!(error).context(format!(
            "the catalog and all but {count} of the ranges of keys are copied, so the backup's cut is not up to date"
        )))
    }
}

impl Fetch {
    async fn run(mut self) -> (Self, Result<Delivery, Error>) {
        if self.cut.is_none() {
            sleep_until(self.fresh_cut_at).await;
            self.fresh_cut_at = Instant::now() + FRESH_CUT_EVERY;
        }
        let (KeyRange { first, last }, after) = match self.past {
            Past::ToCheck(inherited) => inherited,
            Past::JustChecked | Past::Unchecked => (self.keys, self.after),
        };
        let at = self.cut.map(|cut| format!("&at={cut}")).unwrap_or_default();
        let path = &format!("/history?first={first}&last={last}&after={after}{at}");
        let request = |client: Client| async move {
            let body = client.backup_part(path).await?.body;
            Delivery::decode(&body).map_err(|error| Error::Malformed(error.to_string()))
        };
        let delivery = self.source.ask(request).await;
        (self, delivery)
    }
}

async fn offer_of(nodes: &mut Source) -> Result<Offer, Error> {
    nodes.ask(|client| async move { client.backup_part("").await?.json() }).await
}

/// An outage of the cluster, or of the backup's disk or bucket.
fn is_passing(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(may_pass)
        || matches!(error.downcast_ref(), Some(hopwire_backup::Error::Io { .. }))
}
