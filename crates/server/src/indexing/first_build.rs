//! Whether a node that has started is still building the indexes that its peers have.
//!
//! Indexes are kept only in memory. So until a node has its own again, restarting the next could take
//! away the last copy. That is no reason to keep clients away from a cluster that starts as a whole,
//! nor for as long as a build is stuck.

use std::time::Duration;

use hopwire_directory::{Catalog, CatalogVersion};
use hopwire_model::Moment;
use parking_lot::Mutex;

use super::declared_kinds;

/// A running cluster tells a node the time at once. One that starts as a whole has none for 6 s.
const TOLD_WITHIN: Duration = Duration::from_secs(4);
/// A build that has listed nothing for so long waits for a controller or an archive that is down.
const STUCK_AFTER: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct FirstBuild(Mutex<State>);

#[derive(Default)]
struct State {
    /// The indexer has lately had all the indexes that this deployment declares.
    built: Option<CatalogVersion>,
    began_at: Option<Moment>,
    /// When a page was last listed, or else when the node had caught up. `None` until it has the time.
    moved_at: Option<Moment>,
    is_over: bool,
}

/// How far a node has come but for its indexes.
#[derive(Clone, Copy)]
pub enum Stage {
    WithoutTime,
    CatchingUp,
    Ready,
}

impl FirstBuild {
    pub(super) fn note_built(&self, deployment: Option<CatalogVersion>) {
        self.0.lock().built = deployment;
    }

    pub(super) fn note_listed(&self, now: Moment) {
        self.0.lock().moved_at = Some(now);
    }

    /// To be asked at every status from the node's start. Once it has been true, it stays so.
    pub fn is_over(&self, stage: Stage, catalog: &Catalog, now: Moment) -> bool {
        let has_indexes = declared_kinds(catalog).any(|kind| !kind.indexes.is_empty());
        self.0.lock().review(stage, has_indexes.then(|| catalog.last_deployment()), now)
    }
}

impl State {
    /// `wanted` is the deployment in force, if that declares any index.
    fn review(&mut self, stage: Stage, wanted: Option<CatalogVersion>, now: Moment) -> bool {
        let began_at = *self.began_at.get_or_insert(now);
        self.is_over |= match stage {
            Stage::WithoutTime => self.moved_at.is_none() && now >= began_at + TOLD_WITHIN,
            Stage::CatchingUp => {
                self.moved_at = Some(now);
                false
            }
            Stage::Ready => {
                self.built >= wanted || now >= *self.moved_at.get_or_insert(now) + STUCK_AFTER
            }
        };
        self.is_over
    }
}

#[cfg(test)]
mod tests {
    use super::Stage::*;
    use super::*;

    const WANTED: Option<CatalogVersion> = Some(CatalogVersion(3));

    /// Whether it is over after each of these stages, which come at these seconds.
    fn reviews<const N: usize>(state: &mut State, stages: [(Stage, u64); N]) -> [bool; N] {
        stages.map(|(stage, at)| state.review(stage, WANTED, Moment(0) + Duration::from_secs(at)))
    }

    #[test]
    fn a_node_that_joins_running_peers_waits_while_its_build_goes_on_and_for_no_later_build() {
        let build = FirstBuild::default();
        let start =
            [(WithoutTime, 0), (CatchingUp, 1), (WithoutTime, 9), (CatchingUp, 30), (Ready, 31)];
        assert_eq!(reviews(&mut build.0.lock(), start), [false; 5]);
        build.note_listed(Moment(0) + Duration::from_secs(90));
        for (built, is_over) in [(Some(CatalogVersion(2)), false), (WANTED, true), (None, true)] {
            build.note_built(built);
            assert_eq!(reviews(&mut build.0.lock(), [(Ready, 100)]), [is_over]);
        }
    }

    #[test]
    fn nothing_is_awaited_without_an_index_in_a_cluster_that_starts_whole_or_once_it_is_stuck() {
        assert!(State::default().review(Ready, None, Moment(0)));
        let whole = [(WithoutTime, 0), (WithoutTime, 5), (Ready, 7)];
        assert_eq!(reviews(&mut State::default(), whole), [false, true, true]);
        assert_eq!(reviews(&mut State::default(), [(Ready, 1), (Ready, 16)]), [false, true]);
    }
}
