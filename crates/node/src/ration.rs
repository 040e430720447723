//! Keeps a leader's turns short, however many requests wait for it.
//!
//! A vote takes about five of its leader's turns: to be judged, proposed, synced, acknowledged and applied.
//! If each turn took all that had arrived, a queue would be waited through five times. Leases would lapse,
//! gateways would ask again, and at last the followers would elect another. So a turn takes only a ration
//! of the requests, and all its other inputs. See journal/a-leaders-ration.md.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_model::Moment;

use crate::tasks::Input;

/// The requests that turns have had no room for, in their order, each with when it was put off.
#[derive(Default)]
pub struct Surplus(VecDeque<(Moment, Input)>);

impl Surplus {
    /// Leaves in `inputs` what this turn is to take: about so many requests, the oldest first.
    pub fn ration(&mut self, inputs: &mut Vec<Input>, most: usize, now: Moment) {
        let mut taken = 0;
        let mut has_room_for = |input: &Input| {
            let (has_room, requests) = (taken < most, input.requests().len());
            taken += requests;
            has_room || requests == 0
        };
        let older = self.0.iter().take_while(|(_, input)| has_room_for(input)).count();
        let later = inputs.extract_if(.., |input| !has_room_for(input));
        self.0.extend(later.map(|input| (now, input)));
        inputs.splice(..0, self.0.drain(..older).map(|(_, input)| input));
    }

    /// How long the oldest has waited, if there is any.
    pub fn wait(&self, now: Moment) -> Option<Duration> {
        self.0.front().map(|(since, _)| now.since(*since))
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::{ControllerId, NodeId, Time};
    use hopwire_protocol::{Address, LeaderRequest, Message, Task, ToReplica};

    use super::*;

    fn request(number: u64) -> Input {
        let sender = Address { node: NodeId(1), task: Task::Gateway(0) };
        let request = LeaderRequest::CloseTimestamp(Time(number));
        let message = ToReplica::ForLeader { sender, request };
        Input::Message(sender.node, Message::Replica(ControllerId(0).into(), message))
    }

    /// Zero stands for an input that is no request.
    fn turn(surplus: &mut Surplus, arrived: &[u64], now: Moment) -> Vec<u64> {
        let input = |&number: &u64| if number == 0 { Input::StoreNews } else { request(number) };
        let mut inputs = Vec::from_iter(arrived.iter().map(input));
        surplus.ration(&mut inputs, 2, now);
        let number = |input: &Input| match input.requests() {
            [LeaderRequest::CloseTimestamp(time)] => time.0,
            _ => 0,
        };
        inputs.iter().map(number).collect()
    }

    #[test]
    fn a_turn_within_its_ration_takes_everything_as_it_came() {
        let mut surplus = Surplus::default();
        assert_eq!(turn(&mut surplus, &[0, 1, 0, 2, 0], Moment(0)), [0, 1, 0, 2, 0]);
        assert_eq!(surplus.wait(Moment(0)), None);
    }

    #[test]
    fn requests_beyond_the_ration_keep_their_order_and_hold_up_no_other_input() {
        let mut surplus = Surplus::default();
        assert_eq!(turn(&mut surplus, &[1, 2, 3, 4, 5, 0], Moment(10)), [1, 2, 0]);
        assert_eq!(turn(&mut surplus, &[6, 0], Moment(20)), [3, 4, 0]);
        assert_eq!(surplus.wait(Moment(30)), Some(Duration::from_nanos(20)));
        assert_eq!(turn(&mut surplus, &[7], Moment(30)), [5, 6]);
        assert_eq!(turn(&mut surplus, &[8], Moment(40)), [7, 8]);
        assert_eq!(surplus.wait(Moment(40)), None);
    }
}
