//! The program versions that a record names, each checked against its hash, and the eras and
//! rules that they ran under.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use hopwire_model::schema::Kind;
use hopwire_model::{Digest, Eras, ObjectId, Record, Schema, Version};
use hopwire_rules12::{InvalidModule, Program as Interpreted};
use serde_json::Value;

use crate::{Error, Migration, Result};

#[derive(Clone, Default)]
pub struct Programs {
    versions: BTreeMap<Digest, Arc<Module>>,
    pub eras: Eras,
    pub migration: Migration,
}

struct Module {
    bytes: Bytes,
    schema: Schema,
    /// For records from before a migration. It is made when the first is met.
    interpreted: OnceLock<std::result::Result<Interpreted, InvalidModule>>,
}

impl Programs {
    pub fn new(eras: Eras, migration: Migration) -> Self {
        Self { versions: BTreeMap::new(), eras, migration }
    }

    pub fn add(&mut self, hash: Digest, module: Bytes) -> Result<()> {
        if Digest::of(&module) != hash {
            return Err(Error::Program { hash, reason: "has another hash".into() });
        }
        // Today's limits on a module are tighter than those that an old one was deployed under.
        let as_of_old = |error| {
            let old =
                (self.migration != Migration::default()).then(|| Interpreted::compile(&module));
            old.and_then(|old| old.ok()).map(|old| old.schema().clone()).ok_or(error)
        };
        let schema = (hopwire_vm::inspect(&module).or_else(as_of_old))
            .map_err(|error| Error::Program { hash, reason: format!("cannot run: {error}") })?;
        let module = Module { bytes: module, schema, interpreted: OnceLock::new() };
        self.versions.insert(hash, Arc::new(module));
        Ok(())
    }

    pub(crate) fn module(&self, hash: Digest) -> Option<&Bytes> {
        self.versions.get(&hash).map(|module| &module.bytes)
    }

    /// The same version, under the rules of `FORMAT` 12.
    pub(crate) fn interpreted(&self, hash: Digest) -> Result<&Interpreted> {
        let module = &self.versions[&hash];
        let interpreted = module.interpreted.get_or_init(|| Interpreted::compile(&module.bytes));
        interpreted
            .as_ref()
            .map_err(|error| Error::Program { hash, reason: format!("cannot run: {error}") })
    }

    /// As one version declares it.
    pub(crate) fn kind_in(&self, hash: Digest, name: &str) -> Option<&Kind> {
        self.versions.get(&hash)?.schema.kind(name)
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
