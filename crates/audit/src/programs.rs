//! The program versions that a record names, each checked against its hash, and the eras that
//! they ran in.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::schema::Kind;
use hopwire_model::{Digest, Eras, ObjectId, Record, Schema, Version};
use serde_json::Value;

use crate::{Error, Result};

#[derive(Clone, Default)]
pub struct Programs {
    versions: BTreeMap<Digest, (Bytes, Arc<Schema>)>,
    pub eras: Eras,
}

impl Programs {
    pub fn new(eras: Eras) -> Self {
        Self { versions: BTreeMap::new(), eras }
    }

    pub fn add(&mut self, hash: Digest, module: Bytes) -> Result<()> {
        if Digest::of(&module) != hash {
            return Err(Error::Program { hash, reason: "has another hash".into() });
        }
        let schema = hopwire_vm::inspect(&module)
            .map_err(|error| Error::Program { hash, reason: format!("cannot run: {error}") })?;
        self.versions.insert(hash, (module, Arc::new(schema)));
        Ok(())
    }

    pub(crate) fn module(&self, hash: Digest) -> Option<&Bytes> {
        self.versions.get(&hash).map(|(module, _)| module)
    }

    /// As one version declares it.
    pub(crate) fn kind_in(&self, hash: Digest, name: &str) -> Option<&Kind> {
        self.versions.get(&hash)?.1.kind(name)
    }

    /// Versions only ever add fields at the end, so the first with the most names them all.
    pub(crate) fn kind_among(
        &self,
        versions: impl DoubleEndedIterator<Item = Digest>,
        name: &str,
    ) -> Option<&Kind> {
        let kinds = versions.rev().filter_map(|hash| self.kind_in(hash, name));
        kinds.max_by_key(|kind| kind.fields.len())
    }

    pub(crate) fn kind(&self, name: &str) -> Option<&Kind> {
        self.kind_among(self.versions.keys().copied(), name)
    }

    pub(crate) fn fields(&self, object: &ObjectId, version: &Version) -> Value {
        render(self.kind(object.kind()), version)
    }

    pub(crate) fn arguments(&self, Record { call, program, .. }: &Record) -> Value {
        let kind = self.kind_in(*program, call.object.kind());
        let message = kind.and_then(|kind| kind.message(&call.message));
        message.map_or(Value::Null, |message| message.render_arguments(&call.arguments))
    }
}

/// Null for an object that does not exist.
pub(crate) fn render(kind: Option<&Kind>, version: &Version) -> Value {
    kind.zip(version.state.as_ref()).map_or(Value::Null, |(kind, state)| kind.render_fields(state))
}
