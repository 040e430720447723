//! What a trade asks of each shard, worked out from the quotes. No I/O.

use hopwire_bench::job::{FirmNo, Object, Population, RequestNo, Side, Trade, UNAFFORDABLE_PRICE};

use super::session::Procedure;
use crate::ids::RunNo;

/// A trade, and where and when it was asked for.
#[derive(Clone, Copy)]
pub struct Request {
    pub trade: Trade,
    pub run: RunNo,
    pub number: RequestNo,
    pub region: u8,
}

/// An account's fees in basis points, as some replica last knew them.
#[derive(Clone, Copy)]
pub struct Rates {
    pub commission: i64,
    pub levy: i64,
}

pub struct Quote {
    pub sender: Rates,
    pub counterparty: Rates,
    /// The id of the counterparty's account. In a purchase it comes from the order.
    pub counterparty_id: i64,
    pub quantity: i64,
    pub price: i64,
}

pub struct Call {
    pub procedure: Procedure,
    pub arguments: Vec<Option<i64>>,
}

/// All that one shard does for a trade.
pub struct Leg {
    pub shard: u16,
    pub calls: Vec<Call>,
    pub locks_hot_row: bool,
}

/// A call, with the firm whose shard takes it, and the hot row that it locks if any.
type Placed = (FirmNo, Option<Object>, Call);

impl Request {
    pub fn key(&self) -> i64 {
        self.run.key(self.number)
    }

    pub fn sender_id(&self) -> i64 {
        self.run.id(Object::Account(self.trade.sender))
    }

    pub fn order_id(&self) -> i64 {
        self.run.id(self.trade.order(self.number))
    }

    /// The price that an offer asks.
    pub fn asking_price(&self) -> i64 {
        if self.trade.side == Side::Unaffordable {
            UNAFFORDABLE_PRICE
        } else {
            self.trade.price.into()
        }
    }

    /// In a fixed order. The coordinator is told which rows are hot, as an operator would know.
    pub fn hot_rows(&self) -> Vec<Object> {
        let rows = [Object::Account(self.trade.sender)].into_iter().chain(self.trade.venues());
        let mut rows: Vec<Object> = rows.filter_map(if_hot).collect();
        rows.sort_unstable();
        rows
    }

    /// By rising shard, and within one by rising hot row: the order in which hot rows are locked.
    /// With `vouching`, the custodians that are only read have calls too.
    pub fn legs(&self, quote: &Quote, population: &Population, vouching: bool) -> Vec<Leg> {
        let mut calls = self.changes(quote);
        let readers = self.trade.custodians.into_iter().flatten().filter(|_| vouching);
        calls.extend(
            readers.map(|firm| (firm, None, self.call(Procedure::Vouch, &[firm.0.into()]))),
        );
        calls.sort_by_key(|(firm, hot_row, _)| (population.controller(*firm), *hot_row));
        let mut legs: Vec<Leg> = Vec::new();
        for (firm, hot_row, call) in calls {
            let (shard, locks_hot_row) = (population.controller(firm), hot_row.is_some());
            match legs.last_mut().filter(|leg| leg.shard == shard) {
                Some(leg) => {
                    leg.calls.push(call);
                    leg.locks_hot_row |= locks_hot_row;
                }
                None => legs.push(Leg { shard, calls: vec![call], locks_hot_row }),
            }
        }
        legs
    }

    fn changes(&self, quote: &Quote) -> Vec<Placed> {
        let &Quote { sender: ours, counterparty: theirs, counterparty_id, quantity, price } = quote;
        let (trade, value) = (&self.trade, quantity * price);
        let fee = |basis_points: i64| value * basis_points / 10_000;
        let escrows = trade.venues().count() as i64;
        let post = |procedure, account, cash, rates: Rates, rest: &[i64]| {
            self.call(procedure, &[&[account, cash, rates.commission, rates.levy], rest].concat())
        };
        let (me, order, custodian) =
            (self.sender_id(), self.order_id(), trade.counterparty.firm.0.into());
        let (sender, counterparty, levy) = if let Side::Buy { .. } = trade.side {
            let (paid, got) =
                (value + fee(ours.levy) * escrows, value - fee(theirs.levy) * escrows);
            (
                post(Procedure::Buy, me, -paid, ours, &[quantity]),
                post(Procedure::Deliver, counterparty_id, got, theirs, &[order, custodian]),
                fee(ours.levy) + fee(theirs.levy),
            )
        } else {
            let commission = fee(theirs.commission);
            let paid = commission + fee(ours.levy) * escrows;
            (
                post(Procedure::Offer, me, -paid, ours, &[order, quantity, price]),
                post(Procedure::Earn, counterparty_id, commission, theirs, &[custodian]),
                fee(ours.levy),
            )
        };
        let parties = [
            (trade.sender.firm, if_hot(Object::Account(trade.sender)), sender),
            (trade.counterparty.firm, None, counterparty),
        ];
        parties.into_iter().chain(self.guarantees(levy)).collect()
    }

    fn guarantees(&self, levy: i64) -> impl Iterator<Item = Placed> {
        // Only the first escrow has a custodian that is read.
        let custodians = [Some(self.trade.venue.firm.0.into()), None];
        self.trade.venues().zip(custodians).map(move |(escrow, custodian)| {
            let mut call = self.call(Procedure::Guarantee, &[self.run.id(escrow), levy]);
            call.arguments.push(custodian);
            (escrow.firm(), if_hot(escrow), call)
        })
    }

    fn call(&self, procedure: Procedure, arguments: &[i64]) -> Call {
        let arguments = [self.key()].into_iter().chain(arguments.iter().copied()).map(Some);
        Call { procedure, arguments: arguments.collect() }
    }
}

/// The population keeps number zero for hot objects.
fn if_hot(row: Object) -> Option<Object> {
    matches!(row, Object::Account(item) | Object::Escrow(item) if item.number == 0).then_some(row)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use hopwire_bench::job::{Traffic, Transaction, Workload};

    use super::*;

    #[test]
    fn a_trade_goes_to_the_shards_that_hopwire_would_visit_in_rising_order() {
        let population = Arc::new(Population::new("bench", 0.2, 12));
        let mut traffic = Traffic::new(population.clone(), Workload::Skewed.mix(40), 1);
        let rates = Rates { commission: 30, levy: 20 };
        let quote =
            Quote { sender: rates, counterparty: rates, counterparty_id: 1, quantity: 1, price: 1 };
        for index in 0..2_000 {
            let trade = traffic.draw(Duration::ZERO);
            let number = RequestNo { lane: 0, index };
            let request = Request { trade, run: RunNo(1), number, region: 0 };
            let legs = request.legs(&quote, &population, true);
            let shards: Vec<u16> = legs.iter().map(|leg| leg.shard).collect();
            assert_eq!(shards, trade.controllers(&population));
            assert_eq!(legs.iter().any(|leg| leg.locks_hot_row), trade.hot);
        }
    }
}
