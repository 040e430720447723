//! The few numbers that the check wants from an object's state.

use anyhow::{Context, Result};
use hopwire_model::State;
use hopwire_model::schema::{Kind, Schema, Type};
use hopwire_model::value::{Reader, Token};
use serde_json::Value;

use crate::job::{Effect, Life, Object};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    pub cash: i64,
    pub securities: i64,
    pub tickets: i64,
    pub last_ticket: i64,
}

impl Holdings {
    /// From the fields that a GET shows.
    pub fn from_fields(fields: &Value) -> Option<Self> {
        let mut this = Self::default();
        for (name, value) in fields.as_object()? {
            this.note(name, value.as_i64());
        }
        Some(this)
    }

    fn note(&mut self, field: &str, value: Option<i64>) {
        *match field {
            "balance" => &mut self.cash,
            "position" | "quantity" => &mut self.securities,
            "tickets" => &mut self.tickets,
            "lastTicket" => &mut self.last_ticket,
            _ => return,
        } = value.unwrap_or(0);
    }
}

pub fn effect_between(before: Option<Holdings>, after: Option<Holdings>) -> Effect {
    let life = match (before, after) {
        (None, _) => Life::Begins,
        (Some(_), Some(_)) => Life::Continues,
        (Some(_), None) => Life::Ends,
    };
    let (before, after) = (before.unwrap_or_default(), after.unwrap_or_default());
    Effect {
        life,
        cash: after.cash.saturating_sub(before.cash),
        securities: after.securities.saturating_sub(before.securities),
        tickets: after.tickets.saturating_sub(before.tickets),
    }
}

/// How the deployed Tallyhall lays out the kinds that trades change.
pub struct Layouts {
    account: Kind,
    escrow: Kind,
    book: Kind,
    order: Kind,
}

impl Layouts {
    pub fn of(programs: &[Schema]) -> Result<Self> {
        let kind = |name| {
            let found = programs.iter().find_map(|program| program.kind(name));
            found.cloned().with_context(|| format!("no program declares the kind {name}"))
        };
        Ok(Self {
            account: kind("account")?,
            escrow: kind("escrow")?,
            book: kind("book")?,
            order: kind("order")?,
        })
    }

    pub fn holdings(&self, object: Object, state: &State) -> Holdings {
        let kind = match object {
            Object::Account(_) => &self.account,
            Object::Escrow(_) => &self.escrow,
            Object::Book(_) => &self.book,
            Object::Order { .. } => &self.order,
        };
        let (mut plain, mut tallies) = (Reader::new(&state.plain), state.tallies.iter().copied());
        let mut holdings = Holdings::default();
        for field in &kind.fields {
            let is_tally = field.r#type == Type::Tally;
            holdings.note(&field.name, if is_tally { tallies.next() } else { integer(&mut plain) });
        }
        holdings
    }
}

/// Takes the next whole value, whatever it is.
fn integer(values: &mut Reader) -> Option<i64> {
    match values.token()? {
        Token::Integer(number) => return Some(number),
        Token::Array { length } => (0..length).for_each(|_| drop(values.json())),
        Token::Null | Token::Bool(_) | Token::String(_) => {}
    }
    None
}
