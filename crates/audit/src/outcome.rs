//! What a transaction did, by names and values, so that the runs of two versions can be compared.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_model::{ObjectId, Record, Transaction, Verdict, Version};
use hopwire_vm::{Finished, Invocation};
use serde::Serialize;
use serde_json::{Value, json};

use crate::Programs;

#[derive(Serialize)]
pub struct Outcome {
    /// `outcome`, and then `result`, or `code` and `reason`.
    #[serde(flatten)]
    pub verdict: BTreeMap<&'static str, Value>,
    /// The fields of each object that it changed, afterwards. They are null after a destroy.
    pub entries: BTreeMap<ObjectId, Value>,
}

#[derive(Serialize)]
pub struct Difference {
    /// `None` if it is in the verdict.
    pub object: Option<ObjectId>,
    /// A field, or a part of the verdict. `None` if the object exists after only one of the runs.
    pub name: Option<String>,
    pub recorded: Value,
    pub replayed: Value,
}

impl Outcome {
    pub(crate) fn recorded(
        transaction: &Transaction,
        record: &Record,
        programs: &Programs,
    ) -> Self {
        let result = |result: &[u8]| programs.result(record.program, &record.call, result);
        let entries = transaction.entries.iter().map(|(id, entry)| (id, entry.version.clone()));
        Self::new(&record.verdict, result, entries, programs)
    }

    pub(crate) fn of_run(
        invocation: &Invocation,
        finished: &Finished,
        programs: &Programs,
    ) -> Self {
        let result = |result: &[u8]| programs.result(invocation.program, &invocation.call, result);
        let appends = finished.claims_with_reads().filter(|(claim, _)| claim.appends());
        let entries = appends.map(|(claim, read)| (&claim.object, claim.applied_to(read)));
        Self::new(&finished.verdict, result, entries, programs)
    }

    fn new<'a>(
        verdict: &Verdict,
        render: impl Fn(&[u8]) -> Value,
        entries: impl Iterator<Item = (&'a ObjectId, Version)>,
        programs: &Programs,
    ) -> Self {
        let verdict = match verdict {
            Verdict::Returned(result) => {
                [("outcome", json!("committed")), ("result", render(result))].into()
            }
            Verdict::Refused { code, message } => {
                [("outcome", json!("refused")), ("code", json!(code)), ("reason", json!(message))]
                    .into()
            }
        };
        let entries = entries.map(|(id, version)| (id.clone(), programs.fields(id, &version)));
        Self { verdict, entries: entries.collect() }
    }

    /// An object that only one of the two changes is left by the other as it was `before`.
    pub(crate) fn differences(
        &self,
        replayed: &Self,
        before: impl Fn(&ObjectId) -> Value,
    ) -> Vec<Difference> {
        let mut found = compare(None, json!(self.verdict), json!(replayed.verdict));
        for object in BTreeSet::from_iter(self.entries.keys().chain(replayed.entries.keys())) {
            let after =
                |it: &Self| it.entries.get(object).cloned().unwrap_or_else(|| before(object));
            found.extend(compare(Some(object), after(self), after(replayed)));
        }
        // A letter names the version that sent it.
        found.retain(|it| {
            !(it.object.as_ref().is_some_and(ObjectId::is_letter)
                && it.name.as_deref() == Some("program"))
        });
        found
    }
}

fn compare(object: Option<&ObjectId>, recorded: Value, replayed: Value) -> Vec<Difference> {
    let difference = |name: Option<&String>, recorded: &Value, replayed: &Value| {
        (recorded != replayed).then(|| Difference {
            object: object.cloned(),
            name: name.cloned(),
            recorded: recorded.clone(),
            replayed: replayed.clone(),
        })
    };
    let (Some(one), Some(other)) = (recorded.as_object(), replayed.as_object()) else {
        return Vec::from_iter(difference(None, &recorded, &replayed));
    };
    let names = BTreeSet::from_iter(one.keys().chain(other.keys())).into_iter();
    names.filter_map(|name| difference(Some(name), &recorded[name], &replayed[name])).collect()
}
