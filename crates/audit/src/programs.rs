//! The program versions that a record names, each checked against its hash.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::schema::Kind;
use hopwire_model::{Digest, ObjectId, Record, Schema, Version};
use serde_json::Value;

use crate::{Error, Result};

#[derive(Clone, Default)]
pub struct Programs(BTreeMap<Digest, (Bytes, Arc<Schema>)>);

impl Programs {
    pub fn add(&mut self, hash: Digest, module: Bytes) -> Result<()> {
        if Digest::of(&module) != hash {
            return Err(Error::Program { hash, reason: "has another hash".into() });
        }
        let schema = hopwire_vm::inspect(&module)
            .map_err(|error| Error::Program { hash, reason: format!("cannot run: {error}") })?;
        self.0.insert(hash, (module, Arc::new(schema)));
        Ok(())
    }

    pub(crate) fn modules(&self) -> impl Iterator<Item = (Digest, &Bytes)> {
        self.0.iter().map(|(hash, (module, _))| (*hash, module))
    }

    pub(crate) fn module(&self, hash: Digest) -> Option<&Bytes> {
        self.0.get(&hash).map(|(module, _)| module)
    }

    /// Versions only ever add fields at the end, so the one with the most names them all.
    pub(crate) fn kind(&self, name: &str) -> Option<&Kind> {
        let versions = self.0.values().filter_map(|(_, schema)| schema.kind(name));
        versions.max_by_key(|kind| kind.fields.len())
    }

    /// Null for an object that does not exist.
    pub(crate) fn fields(&self, object: &ObjectId, version: &Version) -> Value {
        let known = self.kind(object.kind()).zip(version.state.as_ref());
        known.map_or(Value::Null, |(kind, state)| kind.render_fields(state))
    }

    pub(crate) fn arguments(&self, Record { call, program, .. }: &Record) -> Value {
        let kind = self.0.get(program).and_then(|(_, schema)| schema.kind(call.object.kind()));
        let message = kind.and_then(|kind| kind.message(&call.message));
        message.map_or(Value::Null, |message| message.render_arguments(&call.arguments))
    }
}
