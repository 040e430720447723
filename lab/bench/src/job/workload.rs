//! The workloads, as proportions.

use serde::{Deserialize, Serialize};

use super::bourse::{Shape, Stream};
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
    /// As skewed, but 10% use an account that starts empty, and is asked for four times its income
    Dry,
    /// Every transaction moves plain fields among four objects, drawn by Zipf 0.9
    Zipf,
    /// As even, but 10% push onto or pop from one of 20 linked queues
    Queue,
    /// 5% use one linked queue of offers, and rewrite accounts that cold trades rewrite too
    Fills,
    /// As skewed, with files of a million trades in one second, and then a netting among all firms
    Close,
    /// A quarter use one account that is near its limit, and a different one each minute
    Giant,
    /// As skewed. A region is lost halfway, and all reconnect, resend and ask for receipts
    Stampede,
}

/// All that tells one workload from another. Shares are fractions of all transactions.
#[derive(Clone, Copy, Debug)]
pub struct Mix {
    pub hot_objects: u16,
    /// Transactions that touch a hot escrow, book or queue, or the dry account.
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
    /// Of the offers, those whose broker is its firm's settlement account, which is number zero.
    pub settlement_share: f64,
    pub refused_share: f64,
    pub log_normal_prices: bool,
}

/// A workload at some rate, by program.
pub struct Division {
    pub trade_rate: f64,
    pub trades: Mix,
    pub streams: Vec<Stream>,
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
            settlement_share: 0.0,
            refused_share: 0.0,
            log_normal_prices: false,
        };
        let rewrite = Mix { hot_skew: 0.99, rewrites: true, ..even };
        let like = |shape: Shape, hot_share| {
            let Stream { queues, skew, .. } = shape.at(0.0);
            Mix { hot_objects: queues, hot_share, hot_skew: skew, ..even }
        };
        match self {
            Self::Even => even,
            Self::Skewed | Self::Stampede => Mix {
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
            Self::Dry => Mix {
                hot_share: 0.1,
                busiest_account_share: 0.0,
                log_normal_prices: true,
                ..Self::Skewed.mix(hot_objects)
            },
            Self::Close => Mix { settlement_share: 0.2, ..Self::Skewed.mix(hot_objects) },
            Self::Giant => Mix { hot_share: 0.25, ..Self::Dry.mix(Shape::Giant.at(0.0).queues) },
            Self::Zipf => like(Shape::Zipf, 1.0),
            Self::Queue => like(Shape::Queue, 0.1),
            Self::Fills => like(Shape::Fills, 0.05),
        }
    }

    /// Divides `rate` between Tallyhall's trades and the Bourse's streams.
    pub fn divide(self, mix: Mix, rate: f64) -> Division {
        let (hot, cold) = (rate * mix.hot_share, rate * (1.0 - mix.hot_share));
        let stream =
            |shape| Stream { shape, rate: hot, queues: mix.hot_objects, skew: mix.hot_skew };
        let (trade_rate, hot_share, mut streams) = match self {
            Self::Even
            | Self::Skewed
            | Self::Rewrite
            | Self::Tangle
            | Self::Chain
            | Self::Single
            | Self::Close
            | Self::Stampede => (rate, mix.hot_share, Vec::new()),
            Self::Dry => (cold, Self::Skewed.mix(1).hot_share, vec![Shape::Dry.at(hot)]),
            Self::Giant => (cold, 0.0, vec![stream(Shape::Giant)]),
            Self::Zipf => (cold, 0.0, vec![stream(Shape::Zipf)]),
            Self::Queue => (cold, 0.0, vec![stream(Shape::Queue)]),
            Self::Fills => (0.0, 0.0, vec![stream(Shape::Fills), Shape::Deals.at(cold)]),
        };
        streams.retain(|stream| stream.rate > 0.0);
        Division { trade_rate, trades: Mix { hot_share, ..mix }, streams }
    }
}
