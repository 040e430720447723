//! The two things asked of a model: that it is sound, and that each rule is needed.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// Visits every state. Panics if a promise breaks, or a `sometimes` case is never reached.
pub fn assert_sound<M>(model: M)
where
    M: Model<
            State: Clone + Debug + Hash + PartialEq + Send + Sync,
            Action: Clone + Debug + PartialEq,
        >,
    M: Debug + Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    for (name, path) in checker.discoveries() {
        let is_promise = checker.model().property(name).expectation.discovery_is_failure();
        assert!(!is_promise, "\"{name}\" breaks after {:?}", path.into_actions());
    }
    checker.assert_properties();
    println!("{:?}: {} states", checker.model(), checker.unique_state_count());
}

/// Panics unless some schedule breaks `promise`.
pub fn assert_breaks<M>(model: M, promise: &'static str)
where
    M: Model<
            State: Clone + Debug + Hash + PartialEq + Send + Sync,
            Action: Clone + Debug + PartialEq,
        >,
    M: Debug + Send + Sync + 'static,
{
    let when_broken = HasDiscoveries::AnyOf([promise].into());
    let checker = model.checker().finish_when(when_broken).spawn_bfs().join();
    let model = checker.model();
    let Some(path) = checker.discovery(promise) else {
        panic!("{model:?} keeps \"{promise}\": the rule is needless, or the model too weak");
    };
    let steps = shorten(model, promise, path.into_actions());
    println!("{model:?} breaks \"{promise}\" in {} steps: {steps:?}", steps.len());
}

/// Drops steps until none is idle. The library's search is only roughly breadth first.
fn shorten<M>(model: &M, promise: &'static str, mut steps: Vec<M::Action>) -> Vec<M::Action>
where
    M: Model<Action: Clone + PartialEq>,
{
    let breaks = |steps: &Vec<M::Action>| {
        let start = model.init_states().remove(0);
        let end = steps.iter().try_fold(start, |state, step| {
            let mut allowed = Vec::new();
            model.actions(&state, &mut allowed);
            allowed.contains(step).then(|| model.next_state(&state, step.clone()))?
        });
        end.is_some_and(|end| !(model.property(promise).condition)(model, &end))
    };
    loop {
        let without = |place: usize| [&steps[..place], &steps[place + 1..]].concat();
        match (0..steps.len()).map(without).find(breaks) {
            Some(shorter) => steps = shorter,
            None => return steps,
        }
    }
}
