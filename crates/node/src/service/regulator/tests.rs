//! The regulator in front of a model of a node.

use super::*;

const ROUND: Duration = Duration::from_millis(100);
const CALM: Signs = Signs {
    outage: None,
    weakness: None,
    was_paused: false,
    is_loaded: true,
    has_cover: true,
    have_peers_room: false,
    strain: 0.0,
    turn_strain: 0.0,
    preferred_leads: 3,
};
const WEAK: Signs = Signs { weakness: Some(Weakness::Cores(0.5)), ..CALM };

#[derive(Default)]
struct Model {
    regulator: Regulator,
    /// In seconds of work.
    queue: f32,
    now: Moment,
}

impl Model {
    /// A whole share takes `load` times what the node can do. A third of that is a follower's work,
    /// which cannot be passed on. Returns each round's service and queue.
    fn run(&mut self, signs: Signs, load: f32, rounds: usize) -> Vec<(Service, f32)> {
        let round = |_| {
            // Peers obey one round late.
            let share = f32::from(self.regulator.service().share) / WHOLE;
            self.now = self.now + ROUND;
            let strain = self.queue / 0.08;
            // Turns go before programs, so they wait only if they alone are too much.
            let turn_strain = if load > 3.0 { strain } else { 0.0 };
            self.regulator.step(Signs { strain, turn_strain, ..signs }, self.now);
            let work = load * (1.0 + 2.0 * share) / 3.0;
            self.queue = (self.queue + (work - 1.0) * ROUND.as_secs_f32()).max(0.0);
            (self.regulator.service(), self.queue)
        };
        (0..rounds).map(round).collect()
    }
}

fn stays_in_full_service(signs: Signs, load: f32) -> bool {
    Model::default().run(signs, load, 50).iter().all(|(service, _)| service.is_full())
}

#[test]
fn a_weak_node_carries_most_of_what_it_can_and_keeps_its_leads() {
    let mut model = Model::default();
    let rounds = model.run(WEAK, 1.5, 300);
    let mean = rounds.iter().map(|(it, _)| f32::from(it.share)).sum::<f32>() / 300.0;
    assert!((40.0..=52.0).contains(&mean), "it can carry 50%, and took {mean}%");
    assert!(rounds.iter().all(|(it, queue)| it.state == ServiceState::Serving && *queue < 0.2));
    assert!(!model.regulator.is_heard(true));
}

#[test]
fn a_node_that_no_longer_looks_weak_takes_back_only_what_it_can_carry_unless_its_peers_lag_too() {
    let is_back = |have_peers_room, load| {
        let mut model = Model::default();
        model.run(WEAK, 1.5, 20);
        let rounds = model.run(Signs { have_peers_room, ..CALM }, load, 300);
        assert!(model.regulator.is_heard(false));
        rounds.iter().any(|(service, _)| service.is_full())
    };
    assert_eq!([is_back(true, 1.5), is_back(true, 0.9), is_back(false, 1.5)], [false, true, true]);
}

#[test]
fn a_long_queue_of_programs_costs_no_lead_and_holds_nobody_back() {
    let mut model = Model { queue: 0.5, ..Model::default() };
    assert_eq!(model.run(WEAK, 1.5, 2)[1].0.state, ServiceState::Serving);
    assert!(!model.regulator.is_heard(true));
}

#[test]
fn neither_lag_alone_nor_weakness_alone_moves_anything() {
    assert!(stays_in_full_service(CALM, 3.0));
    assert!(stays_in_full_service(WEAK, 0.9));
}

#[test]
fn a_weak_node_does_not_step_aside_without_cover_or_without_a_load() {
    assert!(stays_in_full_service(Signs { has_cover: false, ..WEAK }, 3.0));
    assert!(stays_in_full_service(Signs { is_loaded: false, ..WEAK }, 3.0));
}

#[test]
fn a_very_weak_node_gives_up_its_leads_within_a_second_and_is_heard_only_if_it_is_needed() {
    let mut model = Model::default();
    assert_eq!(model.run(WEAK, 4.0, 10)[9].0.state, ServiceState::FollowerOnly);
    model.run(WEAK, 4.0, 10);
    assert_eq!([false, true].map(|it| model.regulator.is_heard(it)), [false, true]);
}

#[test]
fn a_returning_node_takes_its_share_by_degrees_and_then_one_lead_at_a_time() {
    let mut model = Model::default();
    model.run(Signs { outage: Some(Impairment::CatchingUp), ..CALM }, 0.5, 1);
    let (mut shares, mut leads) = (vec![0], Vec::new());
    while !model.regulator.service().is_full() {
        shares.push(model.run(CALM, 0.5, 1)[0].0.share);
        leads.push(model.regulator.leads());
        assert!(shares.last() == Some(&100) || leads.last() == Some(&Some(0)));
    }
    leads.dedup();
    assert_eq!(leads, [Some(0), Some(1), Some(2), None]);
    assert!(shares.windows(2).all(|pair| pair[1] - pair[0] <= 3));
}

#[test]
fn a_return_excuses_a_lag_for_a_while_only() {
    let mut model = Model::default();
    model.run(Signs { was_paused: true, ..CALM }, 1.5, 1);
    assert!(model.run(CALM, 1.5, 250).iter().all(|(service, _)| service.share < 80));
    model.run(CALM, 1.5, 150);
    assert!(model.regulator.service().is_full() && model.regulator.is_heard(false));
}
