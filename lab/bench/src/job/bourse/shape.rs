//! The shapes of transaction that can be offered, each as a stream of its own.

use std::fmt::{self, Display};
use std::str::FromStr;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// A deal with an account that starts empty. Four in five ask it to pay
    Dry,
    /// A deal with an account that is near its limit, and a different one each minute
    Giant,
    /// Moves plain fields among four lockers
    Zipf,
    /// Three in four push a payment onto a linked queue. The rest pop one to five
    Queue,
    /// Half list an offer on a linked queue. The rest take from the first few, and rewrite makers
    Fills,
    /// A deal between ordinary traders, which also rewrites one of the makers
    Deals,
    /// A counter names the object that is created
    Counter,
    /// A price is rewritten, and charged to an ordinary trader's tally
    Price,
    /// Rewrites the first three busy traders, which are on three controllers
    ThreeCounters,
    /// A plain payment between two of the 30 busy traders
    Payments,
    /// Sums the busy traders' balances, and changes nothing
    Sum,
    /// Reads one tariff, and then visits 24 traders, each on another controller than the last
    SlowReads,
    /// Amends that tariff
    RareWrite,
    /// Two at once, each of which needs the exact value of a tally that the other changes
    Crossed,
    /// Calls `now()`, and writes it in one object
    NowHot,
    /// The same, in an ordinary trader
    NowCold,
    /// A payment into one of two tills, on different controllers
    Deposits,
    /// Empties the first till into its neighbour
    Sweep,
    /// Empties both tills
    WideSweep,
    /// Pays 10,000 traders, on every controller
    Payroll,
    /// Rewrites all 10,000 makers
    Bonus,
    /// As giant, with four such accounts at once
    Giants,
    /// As giant, and each deal also rewrites one of the makers
    GiantMakers,
    /// As giant, but the account has ample funds, so that no deal needs a lane
    RichGiant,
    /// As price, with eight unrelated prices, drawn by Zipf 0.5
    Prices,
}

impl Shape {
    /// Whether each of its transactions touches a hot object.
    pub fn is_hot(self) -> bool {
        !matches!(self, Self::Deals | Self::NowCold)
    }

    /// At this rate, and otherwise as the workload of its name has it.
    pub fn at(self, rate: f64) -> Stream {
        let (queues, skew) = match self {
            Self::Zipf => (1, 0.9),
            Self::Giant => (10, 0.0),
            Self::Giants => (4, 0.0),
            Self::Prices => (8, 0.5),
            Self::Queue => (20, 0.99),
            _ => (1, 0.99),
        };
        Stream { shape: self, rate, queues, skew }
    }
}

impl Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no shape is hidden").get_name())
    }
}

/// Transactions of one shape, arriving as a Poisson process.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    pub shape: Shape,
    /// A second, over all generators.
    pub rate: f64,
    /// Or giants, or prices.
    pub queues: u16,
    /// The Zipf exponent by which queues or lockers are drawn.
    pub skew: f64,
}

impl FromStr for Stream {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let stream = text.split_once(':').and_then(|(shape, rate)| {
            let rate = rate.parse().ok().filter(|rate| (0.1..=1e7).contains(rate))?;
            Some(Shape::from_str(shape, false).ok()?.at(rate))
        });
        stream.ok_or_else(|| {
            let shapes = Vec::from_iter(Shape::value_variants().iter().map(Shape::to_string));
            format!(
                "give a shape and a rate, as in counter:1000. The shapes: {}",
                shapes.join(", ")
            )
        })
    }
}
