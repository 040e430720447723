//! The messages that the deployed programs take, for what is done to a file before it is sent.

use anyhow::{Context, Result};
use hopwire_client::Client;
use hopwire_model::schema::{Kind, Message};
use hopwire_model::{ObjectId, json, letter};
use serde::Deserialize;

use super::file::Listed;

#[derive(Deserialize)]
pub struct Messages {
    programs: Vec<Program>,
}

#[derive(Deserialize)]
struct Program {
    kinds: Vec<Kind>,
}

impl Messages {
    pub async fn of(client: &Client) -> Result<Self> {
        Ok(serde_json::from_value(client.programs().await?)?)
    }

    pub fn find(&self, object: &str, message: &str) -> Result<&Message> {
        let object: ObjectId = object.parse().with_context(|| format!("{object:?}"))?;
        let (name, declared) = (object.kind(), self.programs.iter().flat_map(|it| &it.kinds));
        let kind = declared.chain([letter::kind()]).find(|kind| kind.name == name);
        let kind = kind.with_context(|| format!("no deployed program has the kind {name:?}"))?;
        kind.message(message).with_context(|| format!("{name} has no message {message:?}"))
    }

    /// Whether a node would take its message and its arguments.
    pub fn check(&self, send: &Listed) -> Result<()> {
        let text = send.arguments.map_or("null", |it| it.get()).as_bytes();
        json::check_shape(text)?;
        self.find(&send.object, &send.message)?.encode_arguments(&json::parse(text)?)?;
        Ok(())
    }
}
