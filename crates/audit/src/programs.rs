//! The program versions that a record names, each checked against its hash, and the eras and
//! rules that they ran under.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use hopwire_model::schema::Kind;
use hopwire_model::{Call, Digest, Eras, ObjectId, Record, Schema, Version, letter};
use hopwire_rules12::{InvalidModule, Program as Interpreted};
use serde_json::Value;

use crate::{Error, Migration, Result};

#[derive(Clone)]
pub struct Programs {
    versions: BTreeMap<Digest, Arc<Module>>,
    /// Each kind as its objects are shown.
    widest: BTreeMap<String, Kind>,
    pub eras: Eras,
    pub migration: Migration,
    /// How far from its date a dated id could be created. No restore changes it.
    pub dated_id_window: Duration,
}

struct Module {
    bytes: Bytes,
    schema: Schema,
    /// For records from before a migration. It is made when the first is met.
    interpreted: OnceLock<std::result::Result<Interpreted, InvalidModule>>,
}

impl Programs {
    pub fn new(eras: Eras, migration: Migration, dated_id_window: Duration) -> Self {
        Self {
            versions: BTreeMap::new(),
            widest: BTreeMap::new(),
            eras,
            migration,
            dated_id_window,
        }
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
        let names = Vec::from_iter(schema.kinds.iter().map(|kind| kind.name.to_string()));
        let module = Module { bytes: module, schema, interpreted: OnceLock::new() };
        self.versions.insert(hash, Arc::new(module));
        for name in names.into_iter().chain([letter::KIND.into()]) {
            let widest = self.kind_among(self.versions.keys().copied(), &name).cloned();
            self.widest.extend(widest.map(|kind| (name, kind)));
        }
        Ok(())
    }

    pub(crate) fn module(&self, hash: Digest) -> Option<&Bytes> {
        self.versions.get(&hash).map(|module| &module.bytes)
    }

    /// Of a version that it has.
    pub(crate) fn name_of(&self, hash: Digest) -> &str {
        &self.versions[&hash].schema.name
    }

    /// The version that has the kind as [`Self::kind`] gives it.
    pub(crate) fn widest_version(&self, name: &str) -> Option<(Digest, &Bytes)> {
        let kind = self.kind(name)?;
        let mut versions = self.versions.iter().map(|(&hash, module)| (hash, &module.bytes));
        versions.find(|&(hash, _)| self.kind_in(hash, name) == Some(kind))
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
    /// Another with as many may have renamed or widened some.
    pub(crate) fn kind_among(
        &self,
        versions: impl Iterator<Item = Digest>,
        name: &str,
    ) -> Option<&Kind> {
        versions.filter_map(|hash| self.kind_in(hash, name)).reduce(|widest, other| {
            let is_later = || other.extends(widest) && !widest.extends(other);
            if other.fields.len() > widest.fields.len() || is_later() { other } else { widest }
        })
    }

    pub(crate) fn kind(&self, name: &str) -> Option<&Kind> {
        self.widest.get(name)
    }

    pub(crate) fn fields(&self, object: &ObjectId, version: &Version) -> Value {
        render(self.kind(object.kind()), version)
    }

    pub(crate) fn result(&self, program: Digest, call: &Call, result: &[u8]) -> Value {
        match self.versions.get(&program) {
            Some(version) => version.schema.render_result(call, result),
            None => hopwire_model::value::render(result),
        }
    }

    pub(crate) fn arguments(&self, Record { call, program, .. }: &Record) -> Value {
        let kind = self.kind_in(*program, call.object.kind());
        let message = kind.and_then(|kind| kind.message(&call.message));
        message.map_or(Value::Null, |message| message.render_arguments(&call.arguments))
    }
}

/// Null for an object that does not exist.
pub(crate) fn render(kind: Option<&Kind>, version: &Version) -> Value {
    let Some((kind, state)) = kind.zip(version.state.as_ref()) else { return Value::Null };
    let mut fields = kind.render_fields(state);
    // An export from before there were retries must be written again byte for byte.
    if let (letter::KIND, Some(named)) = (kind.name.as_str(), fields.as_object_mut()) {
        named.retain(|name, value| name != "retries" || *value != 0);
    }
    fields
}
