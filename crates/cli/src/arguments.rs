//! A message's or a query's arguments, as they are typed.

use anyhow::{Context, Result, ensure};
use hopwire_tester::parse_value;
use serde_json::{Map, Value};

#[derive(clap::Args)]
pub struct Arguments {
    /// NAME=VALUE pairs, or one JSON object. A VALUE that is not JSON is taken as a string
    #[arg(value_parser = parse_argument)]
    arguments: Vec<Map<String, Value>>,
}

impl Arguments {
    pub fn by_name(self) -> Result<Value> {
        let mut named = Map::new();
        for (name, value) in self.arguments.into_iter().flatten() {
            ensure!(!named.contains_key(&name), "the argument {name:?} is given twice");
            named.insert(name, value);
        }
        Ok(named.into())
    }
}

fn parse_argument(text: &str) -> Result<Map<String, Value>> {
    if text.trim_start().starts_with('{') {
        let Value::Object(named) = hopwire_model::json::parse(text.as_bytes())? else {
            unreachable!("it begins with a brace")
        };
        return Ok(named);
    }
    let (name, value) = text.split_once('=').context("write NAME=VALUE, or one JSON object")?;
    Ok(Map::from_iter([(name.to_owned(), parse_value(value))]))
}
