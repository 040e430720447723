//! The copying. Each range of keys is fetched by itself, so one that is down holds up no other.
//!
//! A range is read up to a fresh cut, which its node chooses, and then again. At every tick the
//! backup's landmark is checked and its catalog is brought up to date, and only then are the pages
//! committed. So the backup has one past, and the program of every transaction in it.
//!
//! Any node serves any keys, so a split or a move ends no request. The next ones go by the new ranges.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Result, anyhow};
use hopwire_backup::Error::WentBack;
use hopwire_backup::{
    Backup, Catalog, Delivery, Holder, Identity, KeyRange, Landmark, Offer, Place, Report, Writer,
};
use hopwire_client::{Client, Error};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use crate::fetch::{FRESH_CUT_EVERY, Fetch, Fetched};
use crate::inspector::{self, News};
use crate::progress::{Progress, Subject};
use crate::reporter::Reporter;
use crate::source::{Source, may_pass};

const TICK: Duration = Duration::from_millis(250);

pub struct Copier {
    given: Source,
    writer: Writer,
    /// The latest that the cluster has made.
    offer: Offer,
    follows: bool,
    progress: Progress,
    reporter: Reporter,
    /// From a follower's inspector, once there is a backup to inspect.
    news: Option<Receiver<News>>,
    /// Whether its modules were read back since the start, or the last failure.
    has_checked_modules: bool,
}

/// The requests since the start, or the last failure. No key is in two fetches.
#[derive(Default)]
struct Requests {
    /// The cluster's, at the last tick.
    ranges: Vec<Holder>,
    running: JoinSet<Fetched>,
    /// The ranges that a single backup does without, and why it first did.
    given_up: usize,
    failure: Option<Error>,
}

impl Requests {
    /// Today's ranges, cut to `keys`. They are wider if the node that offered them has yet to hear of
    /// a split, or the cluster has gone back to before one.
    fn parts_of(&self, keys: KeyRange) -> Vec<Holder> {
        let clip = |Holder { keys: it, urls }: &Holder| Holder {
            keys: KeyRange { first: it.first.max(keys.first), last: it.last.min(keys.last) },
            urls: urls.clone(),
        };
        self.ranges.iter().filter(|range| range.keys.overlaps(keys)).map(clip).collect()
    }

    fn has_outdated(&self, fetch: &Fetch) -> bool {
        !matches!(&self.parts_of(fetch.keys)[..], [only] if only.urls == fetch.urls)
    }
}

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
            match offer_at(&mut given, "").await {
                Err(error) if may_pass(&error) && *resumes => progress.failed(Subject::All, &error),
                offer => break offer?,
            }
        };
        let writer = Writer::open_at(place, offer.identity)?;
        Ok(Self {
            given,
            writer,
            offer,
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
            match self.copy(&mut nodes, has_failed).await {
                Err(error) if self.follows && is_passing(&error) => {
                    has_failed = true;
                    self.progress.failed(Subject::All, &error);
                    sleep(TICK).await;
                }
                Err(error) if matches!(error.downcast_ref(), Some(WentBack { .. })) => {
                    self.reporter.show_to_all(&self.path_of_offer(), &self.offer.nodes).await;
                    return Err(error);
                }
                copied => return copied,
            }
        }
    }

    /// Goes on from what is committed.
    async fn copy(&mut self, nodes: &mut Source, after_failure: bool) -> Result<()> {
        if after_failure {
            self.has_checked_modules = false;
            self.writer.roll_back()?;
        }
        self.renew_offer(nodes).await?;
        *nodes = self.holders()?;
        self.copy_catalog(nodes, true).await?;
        self.writer.commit()?;
        if self.follows && self.news.is_none() {
            self.news = Some(inspector::start(self.writer.place().clone()));
        }
        let mut requests = Requests { ranges: self.offer.ranges.clone(), ..Requests::default() };
        for keys in self.narrowest_ranges() {
            for part in requests.parts_of(keys) {
                requests.running.spawn(self.first_fetch(part)?.run());
            }
        }
        loop {
            self.gather(&mut requests).await?;
            self.renew_offer(nodes).await?;
            self.copy_catalog(nodes, false).await?;
            if self.follows { self.writer.keep_up() } else { self.writer.commit() }?;
            self.progress.recovered(Subject::All);
            while let Some(news) = self.news.as_ref().and_then(|it| it.try_recv().ok()) {
                match news {
                    News::Verdict(verdict) => self.heed(verdict)?,
                    News::Scrubbed(position) => self.writer.note_scrubbed(position),
                }
            }
            if requests.running.is_empty() {
                self.heed(inspector::inspect(self.writer.place(), self.given.patience))?;
                return self.finish(requests);
            }
            self.progress.advanced(&self.writer, self.follows)?;
            if let Some(cut) = self.writer.cut().filter(|_| self.follows) {
                let report = Report { cluster: self.offer.identity.cluster, cut };
                self.reporter.report(report, &self.offer.nodes)?;
            }
            if self.offer.ranges != requests.ranges {
                *nodes = self.holders()?;
                requests.ranges = self.offer.ranges.clone();
            }
        }
    }

    /// Handles answers for one tick.
    async fn gather(&mut self, requests: &mut Requests) -> Result<()> {
        let tick = Instant::now() + TICK;
        while let Ok(Some(fetched)) = timeout_at(tick, requests.running.join_next()).await {
            self.handle(fetched?, requests)?;
            if Instant::now() >= tick {
                break;
            }
        }
        Ok(())
    }

    /// Fails if the cluster has gone back in time since the last offer that the backup accepted.
    async fn renew_offer(&mut self, nodes: &mut Source) -> Result<()> {
        self.offer = offer_at(nodes, &self.path_of_offer()).await?;
        Ok(self.writer.accept(&self.offer)?)
    }

    fn path_of_offer(&self) -> String {
        let cluster = self.writer.identity().cluster;
        let query = |Landmark(it): &Landmark| format!("?cluster={cluster}&landmark={it}");
        self.writer.landmark().map(query).unwrap_or_default()
    }

    fn holders(&self) -> Result<Source, Error> {
        self.given.preferring(self.offer.ranges.iter().flat_map(|range| &range.urls))
    }

    /// All keys, divided wherever the backup has divided them. A page can never span such a place again.
    fn narrowest_ranges(&self) -> Vec<KeyRange> {
        let ranges = self.writer.ranges().iter().map(|it| it.keys).chain([KeyRange::ALL]);
        let firsts = BTreeSet::from_iter(ranges.flat_map(|it| [it.first, it.last.wrapping_add(1)]));
        let lasts = firsts.iter().cycle().skip(1).map(|next| next.wrapping_sub(1));
        firsts.iter().zip(lasts).map(|(&first, last)| KeyRange { first, last }).collect()
    }

    fn first_fetch(&self, Holder { keys, urls }: Holder) -> Result<Fetch> {
        Ok(Fetch {
            keys,
            source: self.given.preferring(&urls)?,
            urls,
            reach: self.writer.reach(keys),
            after: self.writer.resume_after(keys),
            cut: None,
            fresh_cut_at: Instant::now(),
            is_far_from_last: false,
        })
    }

    /// Starts the fetch, or one for each of its parts if its keys have been split or moved.
    fn go_on(&self, fetch: Fetch, requests: &mut Requests) -> Result<()> {
        if !requests.has_outdated(&fetch) {
            requests.running.spawn(fetch.run());
            return Ok(());
        }
        let Fetch { keys, cut, fresh_cut_at, .. } = fetch;
        for part in requests.parts_of(keys) {
            let mut next = Fetch { cut, fresh_cut_at, ..self.first_fetch(part)? };
            if next.keys == keys {
                (next.after, next.is_far_from_last) = (fetch.after, fetch.is_far_from_last);
            }
            requests.running.spawn(next.run());
        }
        Ok(())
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

    fn handle(&mut self, (fetch, answer): Fetched, requests: &mut Requests) -> Result<()> {
        match answer {
            Ok(delivery) => return self.take(fetch, delivery, requests),
            Err(error) if !may_pass(&error) => return Err(error.into()),
            Err(error) if self.follows => self.progress.failed(Subject::Keys(fetch.keys), &error),
            Err(_) if requests.has_outdated(&fetch) => {}
            Err(error) => {
                requests.given_up += 1;
                requests.failure.get_or_insert(error);
                return Ok(());
            }
        }
        self.go_on(fetch, requests)
    }

    /// Makes the range's next request, unless it is done.
    fn take(&mut self, fetch: Fetch, delivery: Delivery, requests: &mut Requests) -> Result<()> {
        let Delivery { identity, cut, expiry, retentions, page } = delivery;
        self.writer.check_is_of(identity)?;
        let repeating_after = self.writer.append(&page, expiry)?;
        self.writer.note_retentions(retentions);
        self.progress.fetched(fetch.keys, cut, (fetch.fresh_cut_at - FRESH_CUT_EVERY).into_std());
        // Rows of other keys fill a page too, so to begin there again might give this one for ever.
        let is_stuck = page.through < cut && repeating_after < page.through;
        let is_far_from_last =
            (fetch.is_far_from_last || is_stuck) && page.rows().all(|row| row.id <= fetch.reach);
        let reach = self.writer.reach(fetch.keys);
        let after = if is_far_from_last { reach } else { repeating_after };
        let cut = Some(cut).filter(|&cut| reach < cut);
        if self.follows || cut.is_some() {
            let next = Fetch { reach, after, cut, is_far_from_last, ..fetch };
            self.go_on(next, requests)?;
        }
        Ok(())
    }

    /// `afresh` fetches it even if its version is the backup's. The first call mends a damaged module.
    async fn copy_catalog(&mut self, nodes: &mut Source, afresh: bool) -> Result<()> {
        let offer = &self.offer;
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

    fn finish(&mut self, Requests { given_up: count, failure, .. }: Requests) -> Result<()> {
        let Some(error) = failure else {
            return self.progress.finished(&self.writer);
        };
        Err(anyhow!(error).context(format!(
            "the catalog and all but {count} of the ranges of keys are copied, so the backup's cut is not up to date"
        )))
    }
}

async fn offer_at(nodes: &mut Source, path: &str) -> Result<Offer, Error> {
    nodes.ask(|client| async move { client.backup_part(path).await?.json() }).await
}

/// An outage of the cluster, or of the backup's disk or bucket.
fn is_passing(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(may_pass)
        || matches!(error.downcast_ref(), Some(hopwire_backup::Error::Io { cause, .. }) if !hopwire_machine::s3::needs_new_credentials(cause))
}
