//! Letters arrive once, in order, not early, and never after they were cancelled.
//!
//! No client sees a delivery, but the letter's own history says when it was and how it ended. The
//! replay runs it at that point, so a target that missed it, or had it twice, differs from the model.

use std::collections::BTreeMap;

use super::audit::Audit;
use super::lists::Outcome;
use super::transactions::Transactions;
use crate::answer::Stamp;
use crate::probe::{Model, RUN, Request, Step, Verdict, millisecond_of};
use crate::report::{Promise, Report};

#[derive(Debug)]
pub struct Letter<'a> {
    pub id: &'a str,
    pub sent: &'a str,
    sender: &'a str,
    target: &'a str,
    is_immediate: bool,
    request: Request,
    /// The entry after the one that created it.
    end: Option<&'a Stamp>,
    /// What its target observed, according to the feed.
    observations: Option<Vec<String>>,
}

/// All that were sent at or below the audit's cut, in the order of sending.
pub fn gather<'a>(
    transactions: &'a Transactions,
    audit: &'a Audit,
    report: &mut Report,
) -> Vec<Letter<'a>> {
    let mut letters = Vec::new();
    for (&(sender, _), transaction) in transactions {
        let Some(fate) = transaction.fate else { continue };
        let sent = fate.decision.history_id.as_str();
        let requests = transaction.suspects().map(|send| &send.request);
        let posts = requests.flat_map(|request| request.posts());
        for (id, (step, request)) in fate.decision.letters.iter().zip(posts) {
            let Step::Post { to: target, delay_ms, .. } = step else { continue };
            match audit.trails.get(id.as_str()).copied() {
                _ if sent > audit.cut => {}
                Some([first, rest @ ..]) if first.history_id == sent && rest.len() < 2 => {
                    let (is_immediate, end) = (delay_ms.is_none(), rest.first());
                    let delivery = end.and_then(|end| audit.feed.get(end.history_id.as_str()));
                    let observations = delivery.and_then(|delivery| delivery.observations());
                    letters.push(Letter {
                        id,
                        sent,
                        sender,
                        target,
                        is_immediate,
                        request,
                        end,
                        observations,
                    });
                }
                trail => {
                    let evidence = format_args!("{id}, sent at {sent}, has the history {trail:?}");
                    report.violate(Promise::DeliveredOnce, evidence);
                }
            }
        }
    }
    letters.sort_by_key(|letter| letter.sent);
    letters
}

impl Letter<'_> {
    /// When it reached its target, whether or not the target refused it.
    pub fn delivered(&self) -> Option<&str> {
        self.end.filter(|end| end.request == self.id).map(|end| end.history_id.as_str())
    }

    pub fn tag(&self) -> i64 {
        self.request.tag
    }

    /// Whether its step was performed. Only a letter that was refused has fields at its end.
    pub fn outcome(&self) -> Outcome {
        match self.end {
            None => Outcome::Unknown,
            Some(end) if self.delivered().is_some() && end.fields.is_none() => Outcome::Happened,
            Some(_) => Outcome::Failed,
        }
    }

    pub fn replay(&self, at: &str, model: &mut Model, report: &mut Report) {
        if !model.take_letter(self.id) {
            let evidence = format_args!("it was not waiting when it was delivered: {self:?}");
            report.violate(Promise::CancelledIsNeverDelivered, evidence);
        }
        let effect = model.run(self.target, RUN, &self.request, millisecond_of(at));
        let refused = self.end.and_then(|end| end.fields.as_ref()).map(|f| f.refused.as_str());
        match (&effect.verdict, refused) {
            (_, Some("early")) => report.violate(Promise::NeverEarly, format_args!("{self:?}")),
            (Verdict::Returned(expected), None) if self.observations.as_ref() == Some(expected) => {
                report.counts.delivered += 1;
            }
            (Verdict::Refused { code, .. }, Some(refused)) if code == refused => {
                report.counts.deliveries_refused += 1;
            }
            (expected, _) => {
                let evidence = format_args!("at {at} the model says {expected:?}: {self:?}");
                report.violate(Promise::DeliveredOnce, evidence);
            }
        }
        if refused.is_none() {
            model.apply(at, self.id, effect);
        }
    }
}

pub fn check(letters: &[Letter], audit: &Audit, model: &Model, report: &mut Report) {
    for letter in letters.iter().filter(|letter| letter.delivered().is_none()) {
        let (promise, fault) = match (letter.end, model.is_waiting(letter.id)) {
            (Some(_), true) => (Promise::DeliveredOnce, "nobody cancelled it, yet it is gone"),
            (None, false) => (Promise::CancelledIsNeverDelivered, "it was cancelled, yet it waits"),
            (None, true) if audit.awaited.contains(letter.id) => {
                (Promise::EventuallyDelivered, "it still waits")
            }
            (end, _) => {
                report.counts.cancelled += usize::from(end.is_some());
                continue;
            }
        };
        report.violate(promise, format_args!("{fault}: {letter:?}"));
    }
    check_order(letters, report);
}

/// When an immediate letter arrives, every earlier one of its line has ended.
fn check_order<'a>(letters: &[Letter<'a>], report: &mut Report) {
    // Above every identifier.
    const NEVER: &str = "~";
    let ended = |letter: &Letter<'a>| letter.end.map_or(NEVER, |end| end.history_id.as_str());
    let mut last_to_end = BTreeMap::<(&str, &str), &Letter>::new();
    for letter in letters.iter().filter(|letter| letter.is_immediate) {
        let earlier = last_to_end.entry((letter.sender, letter.target)).or_insert(letter);
        if ended(earlier) <= ended(letter) {
            *earlier = letter;
        } else if letter.delivered().is_some() {
            let evidence = format_args!("{letter:?}\novertook\n{earlier:?}");
            report.violate(Promise::DeliveredInOrder, evidence);
        }
    }
}
