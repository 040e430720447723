//! A file of sends in either form, and how its rows may have been read when it was last sent.
//!
//! A table's cells are read by the programs in force, but a node compares a resend by the version that
//! first ran it. So after a deployment a row that has settled may not fit, or may be spelled otherwise.

use std::cell::OnceCell;
use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use hopwire_client::Client;
use serde_json::value::RawValue;

use super::file::{self, Listed};
use super::messages::Messages;
use super::table::{self, Converted, Empty};

const LOOKUPS_AT_ONCE: usize = 256;

#[derive(Default)]
pub struct Source {
    pub json: String,
    misfits: BTreeMap<usize, anyhow::Error>,
    table: Option<(String, u8, Messages)>,
    /// By line. They are worked out only once a key is said to have been used for other arguments.
    spellings: OnceCell<HashMap<usize, Vec<Box<RawValue>>>>,
}

impl Source {
    /// The outer error is the cluster's, and the inner one the file's.
    pub async fn read(client: &Client, text: String) -> Result<Result<Self>> {
        let Some(delimiter) = table::delimiter_of(&text) else {
            return Ok(Ok(Self { json: file::without_empty_fractions(text), ..Self::default() }));
        };
        let messages = Messages::of(client).await?;
        let converted = table::convert(&text, delimiter, &messages, Empty::AsDeclared);
        let table = Some((text, delimiter, messages));
        Ok(converted.map(|Converted { lines, misfits }| Self {
            json: lines,
            misfits,
            table,
            ..Self::default()
        }))
    }

    /// What is wrong with the first row that fits no program in force, and has no receipt either.
    pub async fn first_misfit(
        &self,
        client: &Client,
        sends: &[Listed<'_>],
    ) -> Result<Option<String>> {
        let misfits = sends.iter().filter_map(|send| Some((send, self.misfits.get(&send.line)?)));
        let lookups = stream::iter(misfits).map(async |(Listed { line, object, key, .. }, why)| {
            let is_new = client.receipt(object, key).await?.is_none();
            anyhow::Ok(is_new.then(|| format!("line {line}: {why:#}")))
        });
        let mut verdicts = lookups.buffered(LOOKUPS_AT_ONCE);
        while let Some(verdict) = verdicts.try_next().await? {
            if verdict.is_some() {
                return Ok(verdict);
            }
        }
        Ok(None)
    }

    /// The other arguments that an earlier version may have made of the empty cells in this send's row.
    pub fn other_spellings<'a>(&'a self, send: &'a Listed) -> impl Iterator<Item = &'a RawValue> {
        let all = self.spellings.get_or_init(|| {
            let mut all = HashMap::<_, Vec<_>>::new();
            if let Some((text, delimiter, messages)) = &self.table {
                for empty in [Empty::Text, Empty::Absent] {
                    let other =
                        table::convert(text, *delimiter, messages, empty).unwrap_or_default();
                    for Listed { line, arguments, .. } in
                        file::parse(&other.lines).unwrap_or_default()
                    {
                        all.entry(line).or_default().extend(arguments.map(ToOwned::to_owned));
                    }
                }
            }
            all
        });
        let spellings = all.get(&send.line).into_iter().flatten().map(Box::as_ref);
        spellings.filter(|it| Some(it.get()) != send.arguments.map(RawValue::get))
    }
}
