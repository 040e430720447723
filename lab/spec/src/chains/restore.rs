//! What a restore makes of the disks, if the cluster stops in this state.

use super::{Chains, Log, Rule, Stage, Standing, State};

impl Chains {
    /// `None` is a doubt, which ends the restored history before it.
    fn decide(&self, logs: &[Log], batch: usize, are_whole: bool) -> Option<bool> {
        let all = Vec::from_iter(self.standings(logs, batch));
        let logged = [true, false].into_iter().find(|&it| all.contains(&Standing::Ended(it)));
        let is_sealed = |it: &Standing| *it == Standing::Sealed;
        let by_seals = !all.contains(&Standing::Unvoted) && all.iter().any(is_sealed);
        logged.or(all.iter().all(is_sealed).then_some(true)).or(are_whole.then_some(by_seals))
    }

    fn restored(&self, logs: &[Log], is_first_whole: bool) -> Vec<Option<bool>> {
        let mut outcomes: Vec<Option<bool>> = Vec::new();
        for batch in self.batches() {
            let participants = self.participants[batch];
            let own = self.decide(logs, batch, is_first_whole || !participants.contains(&0));
            let ahead = participants.iter().filter_map(|&me| {
                let ahead = self.ahead(batch, me).filter(|&it| logs[me][it].is_pending())?;
                Some(outcomes[ahead]).filter(|_| logs[me][batch].is_pending())
            });
            let ahead = Vec::from_iter(ahead.filter(|_| self.keeps(Rule::ARestoreGoesInOrder)));
            outcomes.push(match own {
                Some(true) if ahead.contains(&Some(false)) => Some(false),
                Some(true) if ahead.contains(&None) => None,
                own => own,
            });
        }
        outcomes
    }

    pub(super) fn is_restored_truly(&self, state: &State) -> bool {
        let mut logs = state.logs;
        logs[0] = state.old_copy.unwrap_or(logs[0]);
        let restored = self.restored(&logs, state.old_copy.is_none());
        self.batches().all(|batch| {
            let is_as_told = |commits: bool| state.lane[batch] != Stage::Told(!commits);
            restored[batch].is_none_or(is_as_told)
                && (restored[batch] != Some(true) || !restored[..batch].contains(&Some(false)))
        })
    }
}
