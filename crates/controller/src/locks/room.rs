//! Sharing out a controller's room for waiting letters.
//!
//! A caller may have a few times as many letters as there are places left free (the dynamic
//! threshold of Choudhury and Hahne). So one caller can use most of the room, but whoever has many
//! is stopped while there is still room for whoever has few, and nobody needs a quota.
//!
//! It is judged at the vote, and ends in a No. No program sees it, so neither does a replay.

use foldhash::HashMap;
use hopwire_model::letter::Letter;
use hopwire_model::{AttemptId, Claim, ObjectId, Shares, Write};
use hopwire_protocol::Part;
use hopwire_task::Footprint;

use crate::state::outbox::{Outbox, Poster, sends};

const LETTERS_PER_FREE_PLACE: usize = 4;
/// For a delivery that ends a letter on another controller, and sends one here. New requests cannot take
/// those places, so two controllers that they have filled do not wait for each other for ever.
const LEEWAY_TO_MOVE: usize = 2;

/// The letters that have had a Yes, and are not in the outbox yet. The attempts that one caller
/// can have under way would be enough to fill it many times.
#[derive(Default)]
pub struct Room {
    attempts: HashMap<AttemptId, Vec<(Poster, usize)>>,
    promised: Shares<Poster>,
}

impl Room {
    /// A caller can always put one letter in the place of another, as a timer that repeats does.
    pub fn admits(&self, part: &Part, outbox: &Outbox, places: usize) -> bool {
        let claims = &part.claims;
        let Some((poster, sent)) = posting(claims) else { return true };
        // An adopted letter waits here, but may be claimed at another controller. A first try's key names it.
        let delivered: Option<ObjectId> =
            part.is_delivery.then(|| part.request.parse().ok()).flatten();
        let written = claims.iter().filter(|claim| claim.write.is_some()).map(|it| &it.object);
        let others = written.filter(|&object| Some(object) != delivered.as_ref());
        let ended = others.chain(&delivered).filter_map(|letter| outbox.get(letter));
        let added = sent.saturating_sub(ended.filter(|ended| ended.poster == poster).count());
        let is_a_move = added == 1 && delivered.is_some_and(|letter| outbox.get(&letter).is_none());
        let leeway = part.payer.leeway().max(if is_a_move { LEEWAY_TO_MOVE } else { 1 });
        let own = outbox.shares().of(&poster) + self.promised.of(&poster) + added;
        let all = outbox.shares().total() + self.promised.total() + added;
        added == 0 || own <= leeway * LETTERS_PER_FREE_PLACE * places.saturating_sub(all)
    }

    pub fn promise(&mut self, attempt: AttemptId, claims: &[Claim]) {
        if let Some((poster, sent)) = posting(claims) {
            self.promised.add(&poster, sent);
            self.attempts.entry(attempt).or_default().push((poster, sent));
        }
    }

    /// The state machine has the attempt's outcome, or the vote is No after all.
    pub fn settle(&mut self, attempt: AttemptId) {
        for (poster, sent) in self.attempts.remove(&attempt).unwrap_or_default() {
            self.promised.remove(&poster, sent);
        }
    }

    pub fn is_clear(&self) -> bool {
        self.attempts.is_empty()
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("attempts with letters", self.attempts.len());
    }
}

/// How many letters the claims send, and for whom. A transaction has one caller.
fn posting(claims: &[Claim]) -> Option<(Poster, usize)> {
    let mut sent = claims.iter().filter(|claim| sends(claim));
    let Some(Write::Put(_, plain)) = &sent.next()?.write else { return None };
    Some((Poster::of(&Letter::decode(plain)?.caller), 1 + sent.count()))
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Caller, Digest, HistoryId, Revision, Role, Time};

    use super::*;

    fn send(firm: &str, number: usize) -> Claim {
        let letter = Letter {
            caller: Caller { role: Role::Member, name: firm.into() },
            sender: "account:a".parse().unwrap(),
            target: "account:a".parse().unwrap(),
            message: "ring".into(),
            arguments: "{}".into(),
            due_ms: Some(5),
            program: Digest::default(),
            refusal: None,
            retries: 0,
        };
        Claim {
            object: format!("letter:{firm}{number}").parse().unwrap(),
            revision: Revision::UNBORN,
            tallies: Default::default(),
            write: Some(Write::Put(Revision::new(Time(1), 1), letter.encode())),
        }
    }

    fn end(firm: &str, number: usize) -> Claim {
        let revision = Revision::new(Time(1), 1);
        Claim {
            revision,
            write: Some(Write::Destroy(Revision::new(Time(2), 2))),
            ..send(firm, number)
        }
    }

    fn part(claims: &[Claim]) -> Part {
        let caller = Caller { role: Role::Member, name: "flood".into() };
        Part {
            place: 0,
            request: "letter:flood0".into(),
            deployment: Default::default(),
            payer: hopwire_protocol::Payer { caller, holds_up_others: false },
            is_delivery: false,
            claims: claims.into(),
            recent_reads: Vec::new(),
            receipt: None,
        }
    }

    #[test]
    fn a_delivery_replaces_its_letter_once_wherever_that_is_claimed() {
        let mut outbox = Outbox::default();
        (0..90).for_each(|number| outbox.commit(&send("flood", number), HistoryId::default()));
        let admits = |is_delivery, claims: &[Claim]| {
            Room::default().admits(&Part { is_delivery, ..part(claims) }, &outbox, 100)
        };
        assert!(admits(true, &[send("flood", 90)]));
        assert!(!admits(false, &[send("flood", 90)]), "a client may choose any key");
        assert!(!admits(true, &[end("flood", 0), send("flood", 90), send("flood", 91)]));
    }

    #[test]
    fn a_delivery_that_brings_its_letter_here_has_places_that_nothing_else_can_take() {
        let admits = |waiting, is_delivery, claims: &[Claim]| {
            let mut outbox = Outbox::default();
            (1..=waiting).for_each(|it| outbox.commit(&send("flood", it), HistoryId::default()));
            Room::default().admits(&Part { is_delivery, ..part(claims) }, &outbox, 100)
        };
        let (one, other) = (send("flood", 100), send("flood", 101));
        assert!(!admits(80, true, &[one.clone(), other]));
        let one = [one];
        assert!(admits(80, true, &one) && !admits(80, false, &one));
        assert!(!admits(88, true, &one), "other callers are left no room");
    }

    #[test]
    fn a_caller_at_its_limit_can_replace_only_its_own_letters() {
        let (mut room, mut outbox) = (Room::default(), Outbox::default());
        for claim in [send("flood", 0), send("other", 0)] {
            outbox.commit(&claim, HistoryId::default());
        }
        let attempt = AttemptId { time: Time(1), serial: 1 };
        room.promise(attempt, &vec![send("flood", 1); 80]);
        assert!(!room.admits(&part(&[send("flood", 2)]), &outbox, 100));
        assert!(!room.admits(&part(&[end("other", 0), send("flood", 2)]), &outbox, 100));
        assert!(room.admits(&part(&[end("flood", 0), send("flood", 2)]), &outbox, 100));
        assert!(room.admits(&part(&[send("other", 1)]), &outbox, 100));
        room.settle(attempt);
        assert!(room.admits(&part(&[send("flood", 2)]), &outbox, 100));
    }
}
