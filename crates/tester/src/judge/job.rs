//! Stands in for a worker, with the messages that `sdk/typescript/src/jobs` declares.

use std::time::Duration;

use hopwire_model::{Call, ObjectId, Verdict};
use serde_json::{Value as Json, json};

use super::{Mismatch, Tester, undeclared};
use crate::script::{Expected, Pairs};

impl Tester {
    /// Visits each object in a step of its own. The run's outcome is that of the first that is refused.
    pub(super) fn run_job(
        &mut self,
        kind: &str,
        name: &str,
        args: &Pairs,
        expected: &Expected,
    ) -> Result<(), Mismatch> {
        let holder = self.schema.kind(&format!("{kind}_job")).map_or(&[][..], |it| &it.messages);
        let jobs = || holder.iter().filter_map(|message| message.name.strip_suffix("-start"));
        let job = format!("{kind}_job:{name}").parse::<ObjectId>().ok();
        let job = job.filter(|_| jobs().any(|known| known == name));
        let job = job.ok_or_else(|| undeclared("job", name, jobs()))?;
        if self.stage.state(&job).is_none() {
            self.send(&job, "open", json!({}))?;
        }
        let (call, verdict) =
            self.send(&job, &format!("{name}-start"), json!({"args": args, "mark": ""}))?;
        let Verdict::Returned(result) = &verdict else {
            return self.check_verdict(&call, expected, verdict);
        };
        let run = self.schema.render_result(&call, result);
        let ids = Vec::from_iter(self.stage.living(kind).map(|(id, _)| id.to_string()));
        // The run's cut is the end of the millisecond in which it was started.
        self.wait(Duration::from_millis(1))?;
        let (mut mark, mut first_refusal) = (String::new(), None);
        for id in ids {
            let step = json!({"run": run, "cursor": 0, "mark": mark, "next": id, "ids": [id], "args": args});
            match self.send(&job, &format!("{name}-step"), step)? {
                (_, Verdict::Returned(_)) => mark = id,
                refused => first_refusal = first_refusal.or(Some(refused)),
            }
        }
        let ended = self.send(&job, "cancel", json!({"run": run}))?;
        let (call, verdict) = first_refusal.unwrap_or(ended);
        self.check_verdict(&call, expected, verdict)
    }

    pub(super) fn send(
        &mut self,
        object: &ObjectId,
        message: &str,
        arguments: Json,
    ) -> Result<(Call, Verdict), Mismatch> {
        let call =
            self.call(false, object, message, arguments.as_object().expect("they have names"))?;
        Ok((call.clone(), self.stage.transact(call)?))
    }
}
