//! Stands in for `/v1/feed`, which puts a page together from a stretch of every controller.
//! It names the ranges of the founding, so the nodes must follow every split since.

use std::time::Duration;

use hopwire_check::Reply;
use hopwire_model::encoding::decode;
use hopwire_model::{HistoryId, Item, KeyRange, Stretch, Transaction, Verdict, value};
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Query, SCAN_PAGE_BYTES, Scan};
use serde_json::{Value, json};

use crate::interface::{entry_view, kind_of};
use crate::keys::is_use_of_lapsed_key;

pub fn request(keys: KeyRange, after: Option<&str>, at: &str, timeout: Duration) -> Request {
    let cut = |text: &str| text.parse::<HistoryId>().expect("one that we gave");
    let scan = Scan::Stretch { after: after.map(cut).unwrap_or_default(), bytes: SCAN_PAGE_BYTES };
    Request::Read {
        query: Query::Scan(keys, scan),
        at: Some(cut(at)),
        priority: Priority::FIRST,
        timeout,
        reader: hopwire_protocol::Reader::unlimited(),
    }
}

/// The page ends where the shortest stretch does.
pub fn page(stretches: &[Stretch], at: HistoryId) -> Reply {
    let through = stretches.iter().map(|stretch| stretch.through).min().unwrap_or(at);
    let rows = stretches.iter().flat_map(|stretch| stretch.rows().expect("a sound stretch"));
    let mut rows: Vec<_> = rows.filter(|(id, _)| *id <= through).collect();
    rows.sort_by_key(|(id, _)| *id);
    let transactions = rows.chunk_by(|a, b| a.0 == b.0).map(|rows| {
        let items = rows.iter().map(|(_, item)| decode::<Item>(item).expect("a sound item"));
        view(&Transaction::of(rows[0].0, items))
    });
    let transactions: Vec<_> = transactions.filter(|view| !is_use_of_lapsed_key(view)).collect();
    let (next, caught_up) = (through.to_string(), through == at);
    let body = json!({ "transactions": transactions, "next": next, "caught_up": caught_up });
    Reply::Http { status: 200, body }
}

fn view(transaction: &Transaction) -> Value {
    let [record] = &transaction.records[..] else { panic!("not one record: {transaction:?}") };
    let (outcome, result, code) = match &record.verdict {
        Verdict::Returned(result) => ("committed", value::render(result), None),
        Verdict::Refused { code, .. } => ("refused", Value::Null, Some(code)),
    };
    let call = &record.call;
    let message = kind_of(call.object.as_str()).message(&call.message);
    let entries = transaction.entries.iter().map(|(object, entry)| {
        let fields = entry_view(object.as_str(), entry)["fields"].take();
        json!({ "object": object, "seq": entry.seq.0, "fields": fields })
    });
    json!({
        "history_id": transaction.id.to_string(),
        "object": call.object,
        "message": call.message,
        "arguments": message.map(|message| message.render_arguments(&call.arguments)),
        "caller": call.caller,
        "request": call.key,
        "outcome": outcome,
        "result": result,
        "code": code,
        "entries": entries.collect::<Vec<_>>(),
        "leased": record.leased,
    })
}
