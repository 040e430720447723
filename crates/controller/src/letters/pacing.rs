//! Holding each member's letters to its fuel quota. They are slowed down, and never dropped.
//!
//! Letters have a bucket apart from requests', or a firm could put off a deadline by sending. It is
//! only in the leader's memory, so each new leader lets a second's worth through.

use std::collections::BTreeMap;
use std::time::Duration;

use compact_str::CompactString;
use foldhash::HashMap;
use hopwire_directory::CatalogVersion;
use hopwire_model::{Caller, Moment, Role, Shares, Time};
use hopwire_task::fuel::Bucket;
use hopwire_task::{Footprint, View};

use crate::state::outbox::Poster;

/// For a firm whose tokens have all ended: a few dozen light letters.
const FUEL_PER_SECOND_WITHOUT_TOKEN: u64 = 1_000_000;
/// Dating, launching and voting, even if the program did next to nothing.
const FUEL_PER_TRY: u64 = 10_000;
/// How often a letter may go out of turn for firms whose tokens have all ended.
const FAVOUR_WITHOUT_TOKEN_EVERY: Duration = Duration::from_secs(1);
/// How soon a change of quota or token is heeded.
const REVIEW_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pacing {
    /// Entries stay: there are no more than tokens.
    members: HashMap<Poster, Member>,
    /// Those whose letters must wait, and when to look at them again.
    held: BTreeMap<Poster, Moment>,
    /// The catalog whose tokens every member's end is from.
    tokens_of: Option<CatalogVersion>,
    review_tokens_at: Moment,
    next_favour_without_token: Moment,
}

struct Member {
    name: CompactString,
    bucket: Bucket,
    /// When the last of its tokens ends, if it is known to have had any.
    tokens_end: Option<Time>,
}

impl Pacing {
    /// For one run of a delivery, whatever came of it.
    pub fn charge(&mut self, caller: &Caller, fuel: u64, view: &View) {
        if caller.role != Role::Member {
            return;
        }
        let poster = Poster::of(caller);
        self.members.entry(poster).or_insert_with(|| {
            self.tokens_of = None;
            Member { name: caller.name.clone(), bucket: Bucket::default(), tokens_end: None }
        });
        self.review_tokens(view);
        let member = self.members.get_mut(&poster).expect("there is one now");
        member.bucket.fill(fuel.saturating_add(FUEL_PER_TRY), member.per_second(view), view.now);
        if let Some(until) = member.held_until(view) {
            self.hold(poster, until);
        }
    }

    pub fn hold(&mut self, poster: Poster, until: Moment) {
        let held = self.held.entry(poster).or_default();
        *held = until.max(*held);
    }

    pub fn holds(&self, poster: Poster) -> bool {
        self.held.contains_key(&poster)
    }

    /// Whether a letter that is held back may go now for the sake of those on its line. For firms
    /// without a token that is seldom, or light letters of one would keep another's at full speed.
    pub fn lets_go_for(&mut self, posters: &Shares<Poster>, view: &View) -> bool {
        let free = || posters.holders().copied().filter(|&poster| !self.holds(poster));
        if free().any(|poster| self.members.get(&poster).is_none_or(|it| it.has_token(view))) {
            return true;
        }
        let is_due = view.now >= self.next_favour_without_token && free().next().is_some();
        if is_due {
            self.next_favour_without_token = view.now + FAVOUR_WITHOUT_TOKEN_EVERY;
        }
        is_due
    }

    pub fn release_due(&mut self, view: &View) {
        if !self.held.is_empty() {
            self.review_tokens(view);
        }
        self.held.retain(|poster, until| {
            view.now < *until || {
                let again = self.members.get(poster).and_then(|member| member.held_until(view));
                again.inspect(|&again| *until = again).is_some()
            }
        });
    }

    pub fn next_wakeup(&self) -> Moment {
        self.held.values().copied().min().unwrap_or(Moment::MAX)
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("posters held back", self.held.len());
    }

    /// Tokens are not listed by name, so this walks them all, and is done seldom.
    fn review_tokens(&mut self, view: &View) {
        let catalog = view.catalog();
        if self.tokens_of == Some(catalog.version()) || view.now < self.review_tokens_at {
            return;
        }
        (self.tokens_of, self.review_tokens_at) =
            (Some(catalog.version()), view.now + REVIEW_EVERY);
        let mut ends: HashMap<_, _> = HashMap::default();
        for Member { name, tokens_end, .. } in self.members.values_mut() {
            *tokens_end = None;
            ends.insert(name.as_str(), tokens_end);
        }
        for token in catalog.credentials().filter(|token| token.caller.role == Role::Member) {
            if let Some(end) = ends.get_mut(token.caller.name.as_str()) {
                **end = (**end).max(Some(if token.revoked { Time(0) } else { token.expires }));
            }
        }
    }
}

impl Member {
    fn per_second(&self, view: &View) -> u64 {
        let quota = view.catalog().quotas(&self.name).fuel_per_second.max(1);
        if self.has_token(view) { quota } else { quota.min(FUEL_PER_SECOND_WITHOUT_TOKEN) }
    }

    fn has_token(&self, view: &View) -> bool {
        self.tokens_end.is_none_or(|end| Some(end) > view.passed_time())
    }

    /// Its bucket holds a second's worth.
    fn held_until(&self, view: &View) -> Option<Moment> {
        let per_second = self.per_second(view);
        let excess = self.bucket.left(per_second, view.now).checked_sub(per_second)?;
        let wait = REVIEW_EVERY.mul_f64((excess as f64 / per_second as f64).clamp(0.001, 1.0));
        Some(view.now + wait)
    }
}
