//! Runs every decided request, and every delivery, through the sequential model, in identifier order.

use super::letters::Letter;
use super::transactions::{Transaction, Transactions};
use crate::answer::Decision;
use crate::probe::{Effect, Model, Verdict, millisecond_of};
use crate::report::{Promise, Report};

pub fn replay(
    transactions: &Transactions,
    letters: &[Letter],
    cut: &str,
    report: &mut Report,
) -> Model {
    let mut order: Vec<_> = transactions
        .iter()
        .filter_map(|(&name, transaction)| Some((transaction.fate?, name, transaction)))
        // What settled during the audit, beyond its cut, may rest on others that it never saw.
        .filter(|(fate, ..)| !fate.exchange.audit || fate.decision.history_id.as_str() <= cut)
        .map(|(fate, name, transaction)| (fate.decision, name, transaction))
        .collect();
    order.sort_by_key(|(decision, ..)| &decision.history_id);

    for ((first, _, one), (second, _, other)) in order.iter().zip(order.iter().skip(1)) {
        if first.history_id == second.history_id {
            let evidence = format_args!("two transactions share an identifier:{one}{other}");
            report.violate(Promise::Serializable, evidence);
        }
    }

    let mut deliveries: Vec<_> =
        letters.iter().filter_map(|letter| Some((letter.delivered()?, letter))).collect();
    deliveries.sort_by_key(|&(at, _)| at);
    let mut deliveries = deliveries.into_iter().peekable();

    let mut model = Model::default();
    for (decision, (object, key), transaction) in order {
        while let Some((at, letter)) = deliveries.next_if(|&(at, _)| *at < *decision.history_id) {
            letter.replay(at, &mut model, report);
        }
        decision.letters.iter().for_each(|letter| model.add_letter(letter));
        let Some(effect) = explain(&model, object, transaction, decision) else {
            continue;
        };
        if effect.verdict != decision.verdict {
            let promise = match decision.verdict {
                Verdict::Returned(_) => Promise::Serializable,
                Verdict::Refused { .. } => Promise::RightfulRefusals,
            };
            let (at, expected) = (&decision.history_id, &effect.verdict);
            report.violate(
                promise,
                format_args!("at {at} the model says {expected:?}:{transaction}"),
            );
        }
        if matches!(decision.verdict, Verdict::Returned(_)) {
            model.apply(&decision.history_id, key, effect);
        }
    }
    deliveries.for_each(|(at, letter)| letter.replay(at, &mut model, report));
    model
}

/// When only a receipt tells of a key that had rival arguments, any rival that fits will do.
fn explain(
    model: &Model,
    object: &str,
    transaction: &Transaction,
    Decision { history_id, verdict, .. }: &Decision,
) -> Option<Effect> {
    let now_ms = millisecond_of(history_id);
    let effects = || {
        transaction.suspects().map(|send| model.run(object, send.message, &send.request, now_ms))
    };
    effects().find(|effect| effect.verdict == *verdict).or_else(|| effects().next())
}
