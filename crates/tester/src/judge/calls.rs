//! Stands in for another system, with the kind that `sdk/typescript/src/calls.ts` declares.

use serde_json::{Value as Json, json};

use super::{Mismatch, Tester, differs, is_same, undeclared};
use crate::script::Expected;

impl Tester {
    /// Demands a waiting call with this key and these arguments, and ends it with `answer`.
    pub(super) fn answer_call(
        &mut self,
        endpoint: &str,
        key: &str,
        args: &Json,
        answer: &Json,
    ) -> Result<(), Mismatch> {
        let endpoints = self.schema.kinds.iter().filter_map(|it| it.name.strip_suffix("_call"));
        let kind = self.schema.kind(&format!("{endpoint}_call"));
        let kind = kind.ok_or_else(|| undeclared("endpoint", endpoint, endpoints))?;
        let waiting = self
            .stage
            .living(&kind.name)
            .map(|(id, state)| (id.clone(), kind.render_fields(state)));
        let waiting = Vec::from_iter(waiting);
        let keys = waiting.iter().filter_map(|(_, fields)| fields["key"].as_str());
        let found = waiting.iter().find(|(_, fields)| fields["key"] == key);
        let (id, fields) = found.ok_or_else(|| undeclared("waiting call", key, keys))?;
        let r#type = kind.fields.iter().find(|field| field.name == "args").map(|it| &it.r#type);
        if !is_same(&fields["args"], args, r#type) {
            return Err(differs(args, &fields["args"]));
        }
        // Only the worker answers, whoever the test is acting as.
        let caller = std::mem::replace(&mut self.caller, crate::script::operator());
        let sent = self.send(id, "answer", json!({"answer": answer}));
        self.caller = caller;
        let (call, verdict) = sent?;
        self.check_verdict(&call, &Expected::Commit, verdict)
    }
}
