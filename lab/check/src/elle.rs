//! The record in the list-append format of Elle, Jepsen's checker, for a second opinion.

use std::collections::HashMap;
use std::io::{self, Write};

use crate::checker::audit::Audit;
use crate::checker::lists::{self, Access, Outcome};
use crate::checker::{events, letters, transactions};
use crate::record::Record;
use crate::report::Report;

/// Writes one EDN map a line. All the sends of a key make one operation, which ends when its fate
/// was first learned. Each operation has a process of its own, since clients keep no session.
pub fn write(record: &Record, mut output: impl Write) -> io::Result<()> {
    let events = events(record);
    let unheeded = &mut Report::default();
    let transactions = transactions::gather(&events, unheeded);
    let audit = Audit::gather(&events, &transactions, unheeded);
    let letters = audit.as_ref().map(|audit| letters::gather(&transactions, audit, unheeded));
    let operations = lists::operations(&events, &transactions, &letters.unwrap_or_default());
    let mut timeline = Vec::new();
    for (process, operation) in operations.iter().enumerate() {
        timeline.push((operation.invoked_us, false, process));
        timeline.push((operation.completed_us, true, process));
    }
    timeline.sort_unstable();

    let mut keys = HashMap::new();
    for (index, (time_us, is_completion, process)) in timeline.into_iter().enumerate() {
        let operation = &operations[process];
        let kind = match operation.outcome {
            _ if !is_completion => "invoke",
            Outcome::Happened => "ok",
            Outcome::Failed => "fail",
            Outcome::Unknown => "info",
        };
        let spell = |access| spell(access, is_completion, &mut keys);
        let value = operation.accesses.iter().map(spell).collect::<Vec<_>>().join(" ");
        let time_ns = time_us.saturating_mul(1000).min(i64::MAX as u64);
        writeln!(
            output,
            "{{:index {index}, :time {time_ns}, :process {process}, :type :{kind}, :f :txn, \
             :value [{value}]}}"
        )?;
    }
    output.flush()
}

/// Cells are numbered in order of appearance, because Elle is fastest with integer keys.
fn spell<'a>(
    access: &Access<'a>,
    is_completion: bool,
    keys: &mut HashMap<&'a str, usize>,
) -> String {
    let (Access::Read { cell, .. } | Access::Append { cell, .. }) = access;
    let unused = keys.len();
    let key = keys.entry(cell).or_insert(unused);
    match access {
        Access::Append { value, .. } => format!("[:append {key} {value}]"),
        Access::Read { .. } if !is_completion => format!("[:r {key} nil]"),
        Access::Read { list, .. } => {
            let values: Vec<String> = list.iter().map(i64::to_string).collect();
            format!("[:r {key} [{}]]", values.join(" "))
        }
    }
}
