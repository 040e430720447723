//! A trade's arguments as JSON. Every id is written straight into the body, so that a request in
//! flight holds no strings for them.

use std::fmt::Display;

use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

use super::{Item, Object, Population, RequestNo, RunName, Side, Trade, UNAFFORDABLE_PRICE};

/// A purchase has at most two guarantors.
const SHARED_LEVIES: u8 = 2;

pub struct Arguments<'a> {
    pub trade: Trade,
    pub request: RequestNo,
    pub population: &'a Population,
    pub run: &'a RunName,
}

impl Serialize for Arguments<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { trade, request, population, run } = *self;
        let id = |object: Object| Id(object.spell(population, run));
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("order", &id(trade.order(request)))?;
        let price = match trade.side {
            Side::Offer => Some(trade.price.into()),
            Side::Unaffordable => Some(UNAFFORDABLE_PRICE),
            Side::Buy { .. } => None,
        };
        if let Some(price) = price {
            map.serialize_entry("quantity", &trade.quantity)?;
            map.serialize_entry("price", &price)?;
            map.serialize_entry("broker", &id(Object::Account(trade.counterparty)))?;
            map.serialize_entry("sharedLevies", &SHARED_LEVIES)?;
        }
        if trade.chained {
            let [start, end] = [trade.sender, trade.venue].map(|it| population.controller(it.firm));
            let name = population.link_name(start, end, start);
            map.serialize_entry("custodians", &[format_args!("custodian:{name}")])?;
        } else {
            // In the order of travel, from the counterparty's controller to the venue's.
            let [first, second] = trade.custodians;
            let firms = [Some(trade.counterparty.firm), first, second, Some(trade.venue.firm)];
            let custodian = |firm| Id(population.spell("custodian", Item { firm, number: 0 }));
            map.serialize_entry(
                "custodians",
                &List(|| firms.into_iter().flatten().map(custodian)),
            )?;
        }
        for (field, is_used) in
            [("escrows", !trade.venues_are_books), ("books", trade.venues_are_books)]
        {
            map.serialize_entry(field, &List(|| trade.venues().filter(|_| is_used).map(id)))?;
        }
        map.end()
    }
}

struct Id<D>(D);

impl<D: Display> Serialize for Id<D> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

struct List<F>(F);

impl<F: Fn() -> I, I: Iterator<Item: Serialize>> Serialize for List<F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0())
    }
}
