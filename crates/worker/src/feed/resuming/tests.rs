//! Every short sequence of deliveries, saves, restores, seeks and kills, against models of the sinks.
//!
//! The cluster is backed up after each of its transactions, so a restore can go to any moment of any
//! earlier cluster. After each sequence a worker catches up, and the sink must have the cluster's feed.

use serde_json::json;

use super::*;

const EVERY: Duration = Duration::from_nanos(3);
const FROM: u64 = 3;

fn at(time: u64) -> HistoryId {
    HistoryId::cut_at(Time(time))
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reader {
    /// The receiver of docs/worker.md.
    Webhook,
    /// One that undoes all above a notice's `cut`, and answers with no body.
    SilentWebhook,
    /// It deletes what the manual lets it delete, as soon as it may.
    Bucket,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Beginning {
    History,
    From,
    Member,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Trade,
    /// A worker takes the lease if none has it. It then sends its notice, or one event or export.
    Deliver,
    /// It delivers all that there is, and saves.
    CatchUp,
    Save,
    Kill,
    /// The operator moves the feed to its beginning, and a webhook that can say so starts empty.
    Seek,
    /// The operator deletes a bucket's folders and seeks, and a worker begins to fill it again.
    Refill,
    Restore {
        backup: usize,
        /// How far below the backup's end the cut is. The transactions between are kept.
        kept: u64,
    },
}

#[derive(Clone, Default, PartialEq)]
struct Saved {
    cursor: String,
    era: String,
}

#[derive(Clone, Default)]
struct Cluster {
    eras: Eras,
    trades: Vec<HistoryId>,
    lease: Option<Saved>,
    origin: HistoryId,
    /// The time of its last transaction.
    end: u64,
    /// The backups that are of its own past.
    past: Vec<usize>,
}

#[derive(Clone, Default)]
struct Sink {
    era: Option<String>,
    events: Vec<String>,
    /// Each folder's end, and where it begins.
    folders: BTreeMap<String, HistoryId>,
    marker: Option<Marker>,
    /// Where the last export began.
    cursor: Option<HistoryId>,
}

#[derive(Clone)]
struct World {
    reader: Reader,
    beginning: Beginning,
    now: u64,
    cluster: Cluster,
    backups: Vec<Cluster>,
    /// The unsaved progress of the worker that holds the lease.
    worker: Option<Saved>,
    first_ran: Option<u64>,
    sink: Sink,
}

/// The manual's rule, for an event or for the end of a folder.
fn is_kept(id: &str, era: &str, kept: &BTreeMap<String, String>) -> bool {
    id[32..] == *era || kept.get(&id[32..]).is_some_and(|cut| id <= cut.as_str())
}

impl World {
    fn new(reader: Reader, beginning: Beginning) -> Self {
        let (cluster, sink) = Default::default();
        let (backups, worker, first_ran) = Default::default();
        let mut world =
            Self { reader, beginning, now: 1, cluster, backups, worker, first_ran, sink };
        world.take(Step::Trade);
        world
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::Trade, Step::Deliver, Step::CatchUp];
        steps.extend(
            (self.worker.is_some() && self.worker != self.cluster.lease).then_some(Step::Save),
        );
        steps.extend(self.worker.is_some().then_some(Step::Kill));
        steps.extend(self.cluster.lease.is_some().then_some(Step::Seek));
        steps.extend(
            (self.cluster.lease.is_some() && !self.sink.folders.is_empty()).then_some(Step::Refill),
        );
        // A receiver that says nothing cannot be told of a past that the cluster has never heard of.
        let backups = match self.reader {
            Reader::SilentWebhook => self.cluster.past.clone(),
            _ => Vec::from_iter(0..self.backups.len()),
        };
        for backup in backups {
            steps.extend([0, 2].map(|kept| Step::Restore { backup, kept }));
        }
        steps
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Trade => {
                self.cluster.trades.push(at(self.now + 1));
                self.commit();
            }
            Step::Deliver => drop(self.deliver()),
            Step::CatchUp => {
                while self.deliver() {}
                self.take(Step::Save);
            }
            Step::Save => {
                self.cluster.lease.clone_from(&self.worker);
                self.commit();
            }
            Step::Kill => self.worker = None,
            Step::Seek => {
                let Cluster { eras, lease, origin, .. } = &mut self.cluster;
                lease.as_mut().unwrap().cursor = show_cursor(eras, *origin);
                self.worker = None;
                if self.reader == Reader::Webhook {
                    self.sink = Sink::default();
                }
                self.commit();
            }
            Step::Refill => {
                self.sink.folders.clear();
                self.take(Step::Seek);
                // A real worker exports a period even if it has no trade.
                self.take(Step::Trade);
                while self.sink.folders.is_empty() && self.deliver() {}
            }
            Step::Restore { backup, kept } => {
                self.cluster = self.backups[backup].clone();
                self.now += 1;
                let (after, kept_through) = (at(self.cluster.end - kept), at(self.cluster.end));
                let era = Era { after, tag: self.now, kept_through };
                self.cluster.eras = self.cluster.eras.followed_by(era);
                // What is kept above the cut has other identifiers than it had in those backups.
                self.cluster.past.retain(|&it| at(self.backups[it].end) <= after);
                self.worker = None;
            }
        }
    }

    fn commit(&mut self) {
        self.now += 1;
        self.cluster.end = self.now;
        self.cluster.past.push(self.backups.len());
        self.backups.push(self.cluster.clone());
    }

    fn open_lease(&mut self) {
        let eras = &self.cluster.eras;
        let restores = Vec::from_iter(eras.iter().map(|era| (era.after, at(era.tag))));
        self.cluster.origin = match self.beginning {
            Beginning::History => HistoryId::default(),
            Beginning::From => beginning_at(GivenCut::Before(Time(FROM + 1)), eras).unwrap(),
            Beginning::Member => beginning_of_member(&restores, HistoryId::default(), at(self.now)),
        };
        let cursor = show_cursor(eras, self.cluster.origin);
        self.cluster.lease = Some(Saved { cursor, era: String::new() });
        self.first_ran.get_or_insert(self.now);
        self.commit();
    }

    /// Says whether there was anything to deliver.
    fn deliver(&mut self) -> bool {
        if self.cluster.lease.is_none() {
            self.open_lease();
        }
        let Cluster { eras, trades, lease, origin, .. } = &self.cluster;
        let progress = self.worker.get_or_insert_with(|| lease.clone().unwrap());
        let cursor = parse_cursor(&progress.cursor).unwrap();
        let standing = Standing { eras, era: &progress.era, cursor };
        if let Some(notice) = standing.notice("feed") {
            let place = self.sink.tell(self.reader, self.beginning, &notice, &standing, *origin);
            *progress = Saved { cursor: show_cursor(eras, place), era: notice.era };
            return true;
        }
        let cursor = eras.resolve(cursor).expect("the feed has stopped");
        let Some(&trade) = trades.iter().find(|&&trade| trade > cursor) else { return false };
        let reached = if self.reader == Reader::Bucket {
            let end = next_end_after(cursor, EVERY);
            self.now = self.now.max(end.time.0);
            self.sink.cursor = Some(cursor);
            let found = *self.sink.folders.entry(eras.publish(end).to_string()).or_insert(cursor);
            assert_eq!(found, cursor, "S3 has another export");
            end
        } else {
            let (era, id) = (era_of(eras), eras.publish(trade).to_string());
            assert_eq!(*self.sink.era.get_or_insert(era.clone()), era, "the receiver says 409");
            self.sink.events.extend((self.sink.events.last() < Some(&id)).then_some(id));
            trade
        };
        progress.cursor = show_cursor(eras, reached);
        true
    }

    fn check(mut self) {
        while self.deliver() {}
        let Cluster { eras, trades, .. } = &self.cluster;
        let mut taken = self.sink.events.clone();
        for (end, &after) in &self.sink.folders {
            let end = eras.resolve(end.parse().unwrap()).expect("a folder is from another past");
            let held = trades.iter().filter(|&&trade| after < trade && trade <= end);
            taken.extend(held.map(|&trade| eras.publish(trade).to_string()));
        }
        let all_after = |time: u64| {
            let later = trades.iter().filter(|&&trade| trade > at(time));
            Vec::from_iter(later.map(|&trade| eras.publish(trade).to_string()))
        };
        match self.beginning {
            Beginning::History => {
                assert_eq!(taken, all_after(0), "the sink differs from the cluster");
            }
            Beginning::From => assert_eq!(taken, all_after(FROM)),
            // After a restore, it may begin earlier than it first did.
            Beginning::Member => {
                assert!(all_after(0).ends_with(&taken), "{taken:?}");
                assert!(taken.ends_with(&all_after(self.first_ran.unwrap())), "{taken:?}");
            }
        }
    }
}

impl Sink {
    /// Acts on the notice, and gives the place from which the worker then goes on.
    fn tell(
        &mut self,
        reader: Reader,
        beginning: Beginning,
        notice: &Notice,
        standing: &Standing,
        origin: HistoryId,
    ) -> HistoryId {
        if reader == Reader::Bucket {
            let mut holding = self.marker.as_ref().and_then(|marker| marker.holding(standing));
            if let Some(cursor) = self.cursor {
                holding = Some(Holding::at_most(holding, cursor));
            }
            let place = standing.resume(origin, Reach::Periods(EVERY), holding.as_ref());
            let Marker { era, kept, .. } = self.marker.insert(Marker::new(standing.eras, place));
            self.folders.retain(|end, _| is_kept(end, era, kept));
            return place;
        }
        let era = self.era.replace(notice.era.clone());
        if era.as_ref().is_some_and(|era| *era != notice.era) {
            self.events.retain(|id| match reader {
                Reader::Webhook => is_kept(id, &notice.era, &notice.kept),
                _ => *id <= notice.cut,
            });
        }
        let answer = match reader {
            Reader::Webhook => {
                json!({"era": era, "last": self.events.last().map_or("", |id| id)}).to_string()
            }
            _ => String::new(),
        };
        let reach = match beginning {
            Beginning::Member => Reach::Since(HistoryId::default()),
            _ => Reach::Anywhere,
        };
        standing.resume(origin, reach, Holding::answered(answer.as_bytes()).as_ref())
    }
}

/// Prints the sequence that led to a panic.
struct Trail(Vec<Step>);

impl Drop for Trail {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("after {:?}", self.0);
        }
    }
}

fn explore(world: &World, depth: usize, trail: &mut Trail) -> u64 {
    world.clone().check();
    let steps = if depth == 0 { Vec::new() } else { world.steps() };
    let further = steps.into_iter().map(|step| {
        let mut next = world.clone();
        trail.0.push(step);
        next.take(step);
        let count = explore(&next, depth - 1, trail);
        trail.0.pop();
        count
    });
    1 + further.sum::<u64>()
}

/// From a new cluster, and from one whose feed has run between some trades.
fn explore_all(reader: Reader, beginnings: &[Beginning]) {
    let running = [Step::CatchUp, Step::Trade, Step::Trade, Step::CatchUp];
    for &beginning in beginnings {
        for (first, depth) in [(&[][..], 5), (&running, 4)] {
            let mut world = World::new(reader, beginning);
            first.iter().for_each(|&step| world.take(step));
            let count = explore(&world, depth, &mut Trail(first.into()));
            println!("{reader:?}, {beginning:?}: {count} sequences");
        }
    }
}

#[test]
fn a_webhook_ends_with_the_clusters_feed_whatever_is_restored() {
    explore_all(Reader::Webhook, &[Beginning::History, Beginning::From, Beginning::Member]);
}

#[test]
fn a_webhook_that_goes_by_the_cut_alone_does_too_while_each_restore_is_of_the_last_cluster() {
    explore_all(Reader::SilentWebhook, &[Beginning::History, Beginning::From, Beginning::Member]);
}

#[test]
fn a_bucket_ends_with_the_clusters_feed_whatever_is_restored() {
    explore_all(Reader::Bucket, &[Beginning::History, Beginning::From]);
}

#[test]
fn each_restore_has_its_own_notice_whose_time_is_the_first_that_it_dropped() {
    let second = |second: u64| just_before(Time::from_millisecond(1000 * second));
    let eras = Eras::default().restored_at(second(10), 1).restored_at(second(20), 2);
    let standing = Standing { eras: &eras, era: "", cursor: eras.publish(second(5)) };
    let notices = standing.notice_for_each("lake").map(|notice| json!(notice));
    let told = notices.map(|it| json!([it["previous_era"], it["era"], it["time"]]));
    let [one, two] = ["0000000000000001", "0000000000000002"];
    assert_eq!(
        json!(Vec::from_iter(told)),
        json!([["", one, "1970-01-01T00:00:10.000Z"], [one, two, "1970-01-01T00:00:20.000Z"]])
    );
}

#[test]
fn a_members_feed_goes_back_only_as_far_as_its_stream_unless_its_receiver_may_lack_more() {
    let (horizon, now) = (at(50), at(100));
    let beginning = |restores: &[_]| beginning_of_member(restores, horizon, now);
    assert_eq!(beginning(&[(at(10), at(11))]), now, "that restore was long ago");
    assert_eq!(beginning(&[(at(10), at(11)), (at(60), at(70))]), at(60));
    assert_eq!(beginning(&[(at(10), at(70))]), horizon);

    let eras = Eras::default().restored_at(at(90), 1);
    let standing = Standing { eras: &eras, era: "", cursor: eras.publish(at(80)) };
    let resume = |era: &str| {
        let holding = Holding { era: Some(era.into()), last: at(20) };
        standing.resume(at(5), Reach::Since(horizon), Some(&holding))
    };
    assert_eq!((resume(""), resume("0000000000000009")), (horizon, at(20)));
}

#[test]
fn a_members_feed_whose_receiver_is_older_than_its_lease_goes_back_to_the_cut_that_lost_it() {
    let eras = Eras::default().restored_at(at(10), 1).restored_at(at(30), 2);
    let restores = [(at(10), at(11)), (at(30), at(40))];
    let passed_over = |origin, cursor, era: Option<u64>| {
        let standing = Standing { eras: &eras, era: "", cursor: eras.publish(at(cursor)) };
        let era = era.map(|tag| if tag == 0 { String::new() } else { format!("{tag:016x}") });
        standing.cut_passed_over(at(origin), &restores, &Holding { era, last: at(0) })
    };
    assert_eq!(passed_over(99, 99, Some(0)), Some(at(10)));
    assert_eq!(passed_over(99, 99, Some(1)), Some(at(30)));
    assert_eq!(passed_over(99, 99, Some(9)), Some(at(30)), "it comes from another past");
    assert_eq!(passed_over(35, 35, Some(0)), Some(at(10)));
    assert_eq!(passed_over(35, 35, Some(1)), None, "nothing was served between 30 and 35");
    assert_eq!(passed_over(99, 99, None), None, "the receiver is new");
    assert_eq!(passed_over(99, 99, Some(2)), None, "it has been told");
    assert_eq!(passed_over(99, 98, Some(0)), None, "an operator has moved the feed");
}

/// Open: see journal/bugs/feeds-guess-after-a-restore.md.
#[test]
#[should_panic(expected = "it begins at the present")]
fn so_does_one_whose_first_answer_to_the_notice_was_lost() {
    let (eras, origin) = (Eras::default().restored_at(at(10), 1), at(99));
    let standing = Standing { eras: &eras, era: "", cursor: eras.publish(origin) };
    let second_answer = Holding { era: Some(era_of(&eras)), last: at(0) };
    let cut = standing.cut_passed_over(origin, &[(at(10), at(11))], &second_answer);
    assert!(cut.is_some(), "it begins at the present");
}

/// Open: see journal/bugs/feeds-guess-after-a-restore.md.
#[test]
#[should_panic(expected = "the sink differs from the cluster")]
fn a_webhook_that_goes_by_the_cut_alone_has_no_gap_after_restores_that_know_nothing_of_each_other()
{
    let mut world = World::new(Reader::SilentWebhook, Beginning::History);
    [Step::CatchUp, Step::Trade, Step::CatchUp].into_iter().for_each(|step| world.take(step));
    for backup in [0, world.backups.len() - 1] {
        world.take(Step::Restore { backup, kept: 0 });
        world.take(Step::CatchUp);
    }
    world.check();
}

/// Open: see journal/bugs/feeds-guess-after-a-restore.md.
#[test]
#[should_panic(expected = "the sink differs from the cluster")]
fn a_bucket_is_filled_again_although_a_restore_loses_the_seek_before_any_worker_acts_on_it() {
    let mut world = World::new(Reader::Bucket, Beginning::History);
    let trades = [Step::Trade; 4];
    trades.into_iter().chain([Step::CatchUp]).for_each(|step| world.take(step));
    let backup = world.backups.len() - 1;
    world.sink.folders.clear();
    world.take(Step::Seek);
    world.take(Step::Restore { backup, kept: 0 });
    world.check();
}

#[test]
fn a_receiver_that_was_being_filled_from_before_the_feeds_beginning_goes_on_from_its_last_event() {
    let eras = Eras::default().restored_at(at(90), 1);
    let standing = Standing { eras: &eras, era: "", cursor: eras.publish(at(80)) };
    let resume = |reach, last| {
        standing.resume(at(50), reach, Some(&Holding { era: Some(String::new()), last }))
    };
    assert_eq!(resume(Reach::Anywhere, at(20)), at(20));
    assert_eq!(resume(Reach::Since(at(10)), at(20)), at(20));
    assert_eq!(resume(Reach::Since(at(30)), at(20)), at(30));
    assert_eq!(resume(Reach::Anywhere, HistoryId::default()), at(50), "it has had nothing");
}

#[test]
fn an_operator_can_move_a_feed_past_a_restore_before_any_worker_has_reported_that() {
    let eras = Eras::default().restored_at(at(10), 1);
    let standing = Standing { eras: &eras, era: "", cursor: eras.publish(at(30)) };
    assert_eq!(standing.resume(HistoryId::default(), Reach::Anywhere, None), at(30));
}

#[test]
fn a_feed_whose_beginning_a_restore_has_dropped_begins_at_the_cut() {
    let from = GivenCut::Id(Eras::default().publish(at(20)));
    assert_eq!(beginning_at(from, &Eras::default().restored_at(at(10), 1)), Ok(at(10)));
}
