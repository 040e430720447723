//! Tells the operator what programs answer: it counts each verdict, and logs each crash.
//!
//! The text of a refusal may hold anything that the program has read, so no line and no label has it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hopwire_machine::clock;
use hopwire_model::letter::{Bounce, Letter};
use hopwire_model::{Call, Verdict};
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Answer, Found, Query, Reader, Receipt};
use tokio::sync::mpsc;
use tracing::warn;

use crate::handle::NodeHandle;
use crate::host::Host;
use crate::log_ration::LogRation;
use crate::metrics::MessageLabels;

/// Any more go uncounted, since a worker thread must not wait.
const BOUNCES_WAITING_MAX: usize = 4096;
const READS_AT_ONCE: usize = 64;
const READ_WITHIN: Duration = Duration::from_secs(5);

pub struct Verdicts {
    crash_lines: LogRation,
    possible_bounces: mpsc::Sender<Box<Receipt>>,
}

impl Verdicts {
    /// Give the receiver to [`examine_bounces`].
    pub fn new() -> (Self, mpsc::Receiver<Box<Receipt>>) {
        let (possible_bounces, receiver) = mpsc::channel(BOUNCES_WAITING_MAX);
        (Self { crash_lines: LogRation::default(), possible_bounces }, receiver)
    }

    pub fn note_send(&self, receipt: &Receipt, host: &Host) {
        let Call { object, message, .. } = &receipt.record.call;
        let (code, text) = match &receipt.record.verdict {
            Verdict::Returned(_) => (MessageLabels::COMMITTED, ""),
            Verdict::Refused { code, message } => (code.as_str(), message.as_str()),
        };
        self.note(MessageLabels { kind: object.kind(), message, code }, text, receipt, host);
    }

    pub fn note_possible_bounce(&self, receipt: Box<Receipt>) {
        let _ = self.possible_bounces.try_send(receipt);
    }

    fn note(&self, labels: MessageLabels, text: &str, receipt: &Receipt, host: &Host) {
        host.metrics.messages.count(labels);
        if labels.is_crash()
            && let Some(skipped) = self.crash_lines.take_turn(clock::now())
        {
            let MessageLabels { kind, message, code } = labels;
            let history_id = host.node.catalog().eras().publish(receipt.history_id);
            let (handler, place) = (format!("{kind}.{message}"), place_in(text));
            warn!(%history_id, handler, code, place, skipped, "a program crashed; see `hopwire replay`");
        }
    }
}

/// A delivery's record names neither its target nor its message, so the letter is read.
pub async fn examine_bounces(host: Arc<Host>, mut possible: mpsc::Receiver<Box<Receipt>>) {
    let node = NodeHandle::new(host.clone());
    let receipts = stream::poll_fn(|context| possible.poll_recv(context));
    receipts.for_each_concurrent(READS_AT_ONCE, |receipt| examine(receipt, &node, &host)).await;
}

async fn examine(receipt: Box<Receipt>, node: &NodeHandle, host: &Host) {
    let letter = receipt.record.call.object.clone();
    let read = Request::Read {
        query: Query::Object(letter.clone()),
        at: Some(receipt.history_id),
        priority: Priority::FIRST,
        timeout: READ_WITHIN,
        reader: Reader::unlimited(),
    };
    if let Answer::Found { found: Found::Object(Some(entry)), .. } =
        node.ask_for(Box::new(()), None, read).await
        && let Some(Bounce { code, letter }) = Bounce::of(&receipt.record, &[(letter, entry)])
    {
        let Letter { target, message, refusal, .. } = &letter;
        let text = refusal.as_ref().map_or("", |(_, text)| text);
        host.verdicts.note(
            MessageLabels { kind: target.kind(), message, code },
            text,
            &receipt,
            host,
        );
    }
}

/// The `FILE:LINE` that the text of a crash begins with, if it is known.
fn place_in(text: &str) -> Option<&str> {
    let (place, _) = text.split_once(": ")?;
    let (file, line) = place.split_once(':')?;
    let is_path = file.bytes().all(|it| it.is_ascii_alphanumeric() || b"_-./~".contains(&it));
    let is_source =
        [".ts", ".tsx", ".mts", ".js", ".mjs", ".rs"].iter().any(|it| file.ends_with(it));
    (is_path && is_source && line.parse::<u32>().is_ok()).then_some(place)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_and_a_line_are_taken_from_the_text_of_a_crash() {
        assert_eq!(place_in("src/trades.ts:41: Error: no IBAN: NL91"), Some("src/trades.ts:41"));
        for text in
            ["Error: index.ts:4: x", "account:17: is wrong", "Jo Smith.ts:1: x", "a.ts:NL91: x", ""]
        {
            assert_eq!(place_in(text), None, "{text}");
        }
    }
}
