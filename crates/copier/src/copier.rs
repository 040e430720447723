//! The copying. Each range of keys is fetched by itself, so one that is down holds up no other.
//!
//! A range is read up to a fresh cut, which its node chooses, and then again. After every beat the
//! backup's landmark is checked and its catalog is brought up to date, and only then are the pages
//! committed. So the backup has one past, and the program of every transaction in it.
//!
//! Any node serves any keys, so a split or a move ends no request. The next ones go by the new ranges.

use std::cell::{Cell, LazyCell};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Result, anyhow};
use hopwire_backup::Error::WentBack;
use hopwire_backup::{
    Backup, Catalog, ClusterId, Delivery, Holder, Identity, KeyRange, Landmark, Offer, Page, Place,
    Report, Writer,
};
use hopwire_client::{Client, Error};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::beat::{BEAT, Beats};
use crate::fetch::{Check, Fetch, Fetched};
use crate::inspector::{self, News};
use crate::progress::{Progress, Subject};
use crate::reporter::Reporter;
use crate::source::{Source, may_pass};

/// A range that is down or catching up holds back the others' commit for no longer than this.
const COMMIT_WITHIN: Duration = Duration::from_millis(500);
/// A follower's commits end on other threads, and each should be reported without delay.
const COLLECT_EVERY: Duration = Duration::from_millis(20);

pub struct Copier {
    given: Source,
    writer: Writer,
    /// The latest that the cluster has made.
    offer: Offer,
    follows: bool,
    beats: Beats,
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
    /// The cluster's, at the last commit.
    ranges: Vec<Holder>,
    running: JoinSet<Fetched>,
    /// The beat of each fetch that is running.
    beats: BTreeMap<KeyRange, Instant>,
    /// They begin together, so that the halves of a split share one.
    checks: BTreeMap<KeyRange, Check>,
    /// The ranges that a single backup does without, and why it first did.
    given_up: usize,
    failure: Option<Error>,
}

impl Requests {
    fn spawn(&mut self, fetch: Fetch, beats: Beats) {
        self.beats.insert(fetch.keys, fetch.beat);
        self.running.spawn(fetch.run(beats));
    }

    /// Says whether there were any.
    fn begin_checks(&mut self) -> bool {
        let has_checks = !self.checks.is_empty();
        for check in std::mem::take(&mut self.checks).into_values() {
            self.beats.extend(check.waiting.iter().map(|(it, _)| (it.keys, it.beat)));
            self.running.spawn(check.run());
        }
        has_checks
    }

    /// The earliest beat whose cut some range has yet to reach.
    fn awaited_beat(&self) -> Option<Instant> {
        self.beats.values().min().copied()
    }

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
        let kept = LazyCell::new(|| follows.then(|| Backup::open_at(place).ok()).flatten());
        // While it waits it shows its landmark, which can refute the disks of a cluster that reboots have closed.
        let is_waiting = Cell::new(false);
        let ask = |client: Client| {
            let kept = is_waiting.replace(true).then(|| (*kept).as_ref()).flatten();
            let path = kept.map(|it| path_of_offer(it.identity().cluster, it.landmark()));
            async move { client.backup_part(&path.unwrap_or_default()).await?.json::<Offer>() }
        };
        let offer = loop {
            match given.ask(ask).await {
                Err(error) if may_pass(&error) && kept.is_some() => {
                    progress.failed(Subject::All, &error)
                }
                offer => break offer?,
            }
        };
        let writer = Writer::open_at(place, offer.identity)?;
        Ok(Self {
            given,
            writer,
            offer,
            follows,
            beats: Beats::from_now(),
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
                    sleep(BEAT).await;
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
        if self.follows {
            self.writer.prepare_to_keep_up()?;
        }
        self.renew_offer(nodes).await?;
        *nodes = self.holders()?;
        self.copy_catalog(nodes, true).await?;
        self.commit()?;
        let mut requests = Requests { ranges: self.offer.ranges.clone(), ..Requests::default() };
        for keys in self.narrowest_ranges() {
            for part in requests.parts_of(keys) {
                requests.spawn(self.first_fetch(part)?, self.beats);
            }
        }
        loop {
            // A page that waits for a check would else miss this commit.
            if self.gather(&mut requests).await? {
                self.gather(&mut requests).await?;
            }
            self.renew_offer(nodes).await?;
            if self.offer.cannot_tell {
                // The pages since the last commit may be of another past, so they are fetched again.
                drop(requests);
                return Box::pin(self.copy(nodes, true)).await;
            }
            self.copy_catalog(nodes, false).await?;
            self.commit()?;
            self.progress.recovered(Subject::All);
            if requests.running.is_empty() {
                self.heed(inspector::inspect(self.writer.place(), self.given.patience))?;
                return self.finish(requests);
            }
            self.report()?;
            if self.offer.ranges != requests.ranges {
                *nodes = self.holders()?;
                requests.ranges = self.offer.ranges.clone();
            }
        }
    }

    fn commit(&mut self) -> hopwire_backup::Result<()> {
        if self.follows { self.writer.keep_up() } else { self.writer.commit() }
    }

    /// Says how far the backup has come, unless its inspector has found that it cannot be restored.
    fn report(&mut self) -> Result<()> {
        if self.follows && self.news.is_none() && self.writer.can_be_read() {
            self.news = Some(inspector::start(self.writer.place().clone()));
        }
        while let Some(news) = self.news.as_ref().and_then(|it| it.try_recv().ok()) {
            match news {
                News::Verdict(verdict) => self.heed(verdict)?,
                News::Scrubbed(position) => self.writer.note_scrubbed(position),
            }
        }
        self.progress.advanced(&self.writer, self.follows)?;
        if let Some(cut) = self.writer.cut().filter(|_| self.follows) {
            let report = Report { cluster: self.offer.identity.cluster, cut };
            self.reporter.report(report, &self.offer.nodes)?;
        }
        Ok(())
    }

    /// Awaits `work`, and reports each commit that ends meanwhile.
    async fn reporting<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            if self.writer.collect_commits()? {
                self.report()?;
            }
            if let Ok(done) = timeout(COLLECT_EVERY, &mut work).await {
                return Ok(done);
            }
        }
    }

    /// Handles answers until every range has reached the cut of its next beat, or a commit is overdue.
    /// Says whether it then began any checks.
    async fn gather(&mut self, requests: &mut Requests) -> Result<bool> {
        let (awaited, deadline) = (requests.awaited_beat(), Instant::now() + COMMIT_WITHIN);
        while requests.awaited_beat() == awaited && Instant::now() < deadline {
            let next = timeout_at(deadline, requests.running.join_next());
            let Ok(Some(fetched)) = self.reporting(next).await? else { break };
            self.handle(fetched?, requests)?;
        }
        Ok(requests.begin_checks())
    }

    /// Fails if the cluster has gone back in time since the last offer that the backup accepted.
    async fn renew_offer(&mut self, nodes: &mut Source) -> Result<()> {
        let path = self.path_of_offer();
        self.offer = self.reporting(offer_at(nodes, &path)).await??;
        Ok(self.writer.accept(&self.offer)?)
    }

    fn path_of_offer(&self) -> String {
        path_of_offer(self.writer.identity().cluster, self.writer.landmark())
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
            beat: self.beats.last(),
            is_far_from_last: false,
        })
    }

    /// Starts the fetch, or one for each of its parts if its keys have been split or moved.
    fn go_on(&self, mut fetch: Fetch, requests: &mut Requests) -> Result<()> {
        if fetch.cut.is_none() {
            fetch.beat += BEAT;
        }
        if !requests.has_outdated(&fetch) {
            requests.spawn(fetch, self.beats);
            return Ok(());
        }
        let Fetch { keys, cut, beat, .. } = fetch;
        for part in requests.parts_of(keys) {
            let mut next = Fetch { cut, beat, ..self.first_fetch(part)? };
            if next.keys == keys {
                (next.after, next.is_far_from_last) = (fetch.after, fetch.is_far_from_last);
            }
            requests.spawn(next, self.beats);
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

    fn handle(&mut self, fetched: Fetched, requests: &mut Requests) -> Result<()> {
        match fetched {
            Fetched::Page(fetch, answer) => {
                requests.beats.remove(&fetch.keys);
                match answer {
                    Ok(delivery) => self.take_or_check(*fetch, delivery, requests),
                    Err(error) => self.note_failure([*fetch], error, requests),
                }
            }
            Fetched::Past(Check { keys, span: (after, _), waiting, .. }, answer) => {
                waiting.iter().for_each(|(fetch, _)| _ = requests.beats.remove(&fetch.keys));
                let mut waiting = waiting.into_iter();
                match answer {
                    Ok(parts) => {
                        parts.iter().try_for_each(|it| self.writer.check_is_of(it.identity))?;
                        let pages = Vec::from_iter(parts.into_iter().map(|it| it.page));
                        self.writer.check_past(&Page::join(keys, after, &pages))?;
                    }
                    Err(error) => {
                        return self.note_failure(waiting.map(|it| it.0), error, requests);
                    }
                }
                waiting.try_for_each(|(fetch, delivery)| self.take(fetch, delivery, requests))
            }
        }
    }

    fn take_or_check(
        &mut self,
        fetch: Fetch,
        delivery: Delivery,
        requests: &mut Requests,
    ) -> Result<()> {
        self.writer.check_is_of(delivery.identity)?;
        let past = self.writer.past_to_check(&delivery.page);
        let Some((keys, span)) = past else { return self.take(fetch, delivery, requests) };
        let parts = requests.parts_of(keys).into_iter();
        let check = match requests.checks.entry(keys) {
            Entry::Occupied(check) => check.into_mut(),
            Entry::Vacant(place) => {
                let parts = parts.map(|it| Ok((it.keys, self.given.preferring(&it.urls)?)));
                let parts = parts.collect::<Result<_>>()?;
                place.insert(Check { keys, span, parts, waiting: Vec::new() })
            }
        };
        check.waiting.push((fetch, delivery));
        Ok(())
    }

    fn note_failure(
        &mut self,
        failed: impl IntoIterator<Item = Fetch>,
        error: Error,
        requests: &mut Requests,
    ) -> Result<()> {
        if !may_pass(&error) {
            return Err(error.into());
        }
        let mut given_up = 0;
        for fetch in failed {
            if self.follows {
                self.progress.failed(Subject::Keys(fetch.keys), &error);
            } else if !requests.has_outdated(&fetch) {
                given_up += 1;
                continue;
            }
            self.go_on(fetch, requests)?;
        }
        if given_up > 0 {
            requests.given_up += given_up;
            requests.failure.get_or_insert(error);
        }
        Ok(())
    }

    /// Makes the range's next request, unless it is done.
    fn take(&mut self, fetch: Fetch, delivery: Delivery, requests: &mut Requests) -> Result<()> {
        let Delivery { cut, expiry, retentions, page, .. } = delivery;
        let repeating_after = self.writer.append(&page, expiry)?;
        self.writer.note_retentions(retentions);
        self.progress.fetched(fetch.keys, cut, fetch.beat.into_std());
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

fn path_of_offer(cluster: ClusterId, landmark: Option<&Landmark>) -> String {
    landmark.map(|Landmark(it)| format!("?cluster={cluster}&landmark={it}")).unwrap_or_default()
}

async fn offer_at(nodes: &mut Source, path: &str) -> Result<Offer, Error> {
    nodes.ask(|client| async move { client.backup_part(path).await?.json() }).await
}

/// An outage of the cluster, or of the backup's disk or bucket.
fn is_passing(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(may_pass)
        || matches!(error.downcast_ref(), Some(hopwire_backup::Error::Io { cause, .. }) if !hopwire_machine::s3::needs_new_credentials(cause))
}
