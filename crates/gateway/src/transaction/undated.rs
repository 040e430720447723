//! A request's first try is run and voted on while the witnesses are still asked for its date.
//!
//! Its time, its version and its token's standing are guesses until then. Invariant: all that it does
//! meanwhile is to run, and to ask several participants for their votes, which bind nobody without a
//! seal, or to go to a lane, which gets a date of its own. Whatever else it comes to waits here.
//! journal/the-wait.md has the reasons.

use hopwire_lane::Return;
use hopwire_protocol::{Ahead, Counter, RunResult};

use super::times::Guessed;
use super::{InLane, Phase, Request, Running, Turn, Voting};
use crate::commit::Plan;
use crate::coordinator::Decision;

/// It holds nothing, anywhere.
pub enum Undated {
    /// The program has found a receipt, or was stopped.
    Home(Running, Box<RunResult>),
    /// It is for a sole participant or for a cut, or must have a lease recalled.
    Planned(Box<Plan>, Option<Box<Ahead>>),
    /// Its vote has failed.
    Lost(Voting, Box<Decision>),
    /// Its lane has sent it back.
    Returned(InLane, Return),
}

impl Phase {
    /// Does nothing unless the request is guessing, and its date has come or is overdue.
    pub(super) fn heed_date(self, request: &mut Request, turn: &mut Turn) -> Phase {
        let Some(guessed) = request.times.check_guess(&request.call, turn) else { return self };
        if let Guessed::Right(_) = guessed {
            turn.out.count(Counter::GuessHeld);
        }
        match (guessed, self) {
            (Guessed::Right(date), Phase::Voting(mut voting)) => {
                voting.commit.take_date(date, turn.view, turn.out);
                Phase::Voting(voting)
            }
            (Guessed::Right(_), Phase::Undated(undated)) => match undated {
                Undated::Home(running, result) => running.handle_result(*result, request, turn),
                Undated::Planned(plan, ahead) => request.commit(*plan, ahead, turn),
                Undated::Lost(voting, decision) => voting.conclude(*decision, request, turn),
                Undated::Returned(in_lane, reason) => in_lane.handle_return(reason, request, turn),
            },
            (Guessed::Right(_), phase) => phase,
            // The lane judges the guess for itself, and may yet commit it.
            (_, phase @ Phase::InLane(_)) => {
                request.times.drop_date();
                phase
            }
            (Guessed::Low(date), Phase::Voting(Voting { mut commit, .. }))
                if commit.may_be_raised_above(date) =>
            {
                turn.out.count(Counter::GuessRaised);
                request.times.drop_date();
                commit.take_date(date, turn.view, turn.out);
                Phase::Voting(Voting { commit, is_raised: true })
            }
            (Guessed::Low(_) | Guessed::Wrong, phase) => {
                turn.out.count(Counter::GuessDropped);
                if let Phase::Voting(voting) = phase {
                    voting.commit.discard(turn.view, turn.out);
                }
                request.launch(None, turn)
            }
        }
    }
}
