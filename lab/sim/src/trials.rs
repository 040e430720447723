//! Harder trials, which a seed may go through besides its storm.

use clap::ValueEnum;

use crate::faults::Fault;
use crate::plan::Plan;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Trial {
    /// Any number of monotonic clocks stand still, jump ahead or run at a wrong rate.
    WildClocks,
    /// The disks of one, two or all three replicas of a group are nearly full for a while.
    FullDisks,
    /// In a second storm, two nodes' disks forget at once.
    ForgetfulDisks,
    /// At the end some links break, and work must go on while they stay broken.
    BrokenLinks,
    /// Last of all a fault strikes for good, and work that does not need what failed must go on.
    Progress,
}

impl Trial {
    fn is_drawn_by(self, seed: u64) -> bool {
        match self {
            Self::WildClocks => matches!(seed % 17, 1 | 10),
            Self::FullDisks => seed % 29 < 6,
            Self::ForgetfulDisks => matches!(seed % 23, 8..14),
            Self::BrokenLinks => seed % 13 < 5,
            Self::Progress => seed % 13 >= 8,
        }
    }
}

impl Plan {
    pub(crate) fn with_trials_drawn(self) -> Self {
        let seed = self.seed;
        Trial::value_variants()
            .iter()
            .copied()
            .filter(|trial| trial.is_drawn_by(seed))
            .fold(self, Self::with)
    }

    pub fn with(mut self, trial: Trial) -> Self {
        // The other witnesses must agree while one is frozen, so little else goes with that.
        let spares_disks = self.faults.contains(&Fault::FreezeWitness);
        match trial {
            _ if self.trials.contains(&trial) => return self,
            Trial::ForgetfulDisks | Trial::FullDisks if spares_disks => return self,
            // About one fault in three is then of clocks.
            Trial::WildClocks => {
                self.faults.extend(vec![Fault::WildClocks; 1 + self.faults.len() / 2]);
            }
            Trial::FullDisks => self.faults.extend([Fault::FullDisks; 2]),
            Trial::ForgetfulDisks | Trial::BrokenLinks | Trial::Progress => {}
        }
        self.trials.push(trial);
        self
    }

    /// Only the trials that follow the storm, which take a fraction of the time.
    pub fn without_storm(self) -> Self {
        Self { calls: 0, has_stampede: false, lasting_fault: None, ..self }
    }
}
