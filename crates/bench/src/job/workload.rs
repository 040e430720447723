//! The six workloads, as proportions.

use serde::{Deserialize, Serialize};

use super::scaled;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Workload {
    /// Uniform; 5% make a bounded add on one hot escrow
    Even,
    /// The headline: a dominant firm, a busy account, Zipf escrows, and 1% rightly refused
    Skewed,
    /// 5% rewrite a hot object's plain fields, and copy its value into another object
    Rewrite,
    /// As rewrite, with two hot objects on different controllers. Not all can settle
    Tangle,
    /// As even, over eight controllers, each found from the read before
    Chain,
    /// Every transaction makes a bounded add on the same escrow
    Single,
}

/// All that tells one workload from another. Shares are fractions of all transactions.
#[derive(Clone, Copy, Debug)]
pub struct Mix {
    pub hot_objects: u16,
    /// Transactions that touch a hot escrow or book.
    pub hot_share: f64,
    /// The Zipf exponent by which hot objects are drawn. Zero is uniform.
    pub hot_skew: f64,
    /// Of those transactions, the ones that touch two.
    pub pair_share: f64,
    /// The hot objects are books, which are rewritten, and not escrows.
    pub rewrites: bool,
    pub chained: bool,
    /// `None` if all firms send equally.
    pub largest_firm_share: Option<f64>,
    pub busiest_account_share: f64,
    pub refused_share: f64,
}

impl Workload {
    pub fn mix_at_scale(self, scale: f64) -> Mix {
        // Two at the least, or no transaction could touch a pair.
        self.mix(scaled(200, scale).max(2))
    }

    pub fn mix(self, hot_objects: u16) -> Mix {
        let even = Mix {
            hot_objects,
            hot_share: 0.05,
            hot_skew: 0.0,
            pair_share: 0.0,
            rewrites: false,
            chained: false,
            largest_firm_share: None,
            busiest_account_share: 0.0,
            refused_share: 0.0,
        };
        let rewrite = Mix { hot_skew: 0.99, rewrites: true, ..even };
        match self {
            Self::Even => even,
            Self::Skewed => Mix {
                hot_skew: 0.99,
                pair_share: 1.0 / 3.0,
                largest_firm_share: Some(0.2),
                busiest_account_share: 0.025,
                refused_share: 0.01,
                ..even
            },
            Self::Rewrite => rewrite,
            Self::Tangle => Mix { pair_share: 1.0, ..rewrite },
            Self::Chain => Mix { chained: true, ..even },
            Self::Single => Mix { hot_objects: 1, hot_share: 1.0, ..even },
        }
    }
}
