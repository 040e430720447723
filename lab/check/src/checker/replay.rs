//! Runs every decided request, and every delivery, through the sequential model, in identifier order.

use super::letters::Letter;
use super::real_time::Frontier;
use super::transactions::{Send, Transaction, Transactions};
use crate::answer::Decision;
use crate::probe::{Effect, Model, Step, Verdict, creatable, millisecond_of, nanosecond_of};
use crate::report::{Promise, Report};

pub fn replay(
    transactions: &Transactions,
    letters: &[Letter],
    handed_out: &Frontier,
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
        let Some(effect) = explain(&model, object, transaction, decision, handed_out) else {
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
            let is_late = |id: &&String| {
                let at = nanosecond_of(&decision.history_id);
                model.history(id).is_empty() && creatable(id).is_some_and(|it| !it.contains(&at))
            };
            if let Some(id) = effect.changes.keys().find(is_late) {
                let evidence = format_args!("{id} was created outside its window:{transaction}");
                report.violate(Promise::CreatedOnce, evidence);
            }
            model.apply(&decision.history_id, key, effect);
        }
    }
    deliveries.for_each(|(at, letter)| letter.replay(at, &mut model, report));
    model
}

/// When only a receipt tells of a key that had rival arguments, any rival that fits will do. So will
/// any time for the request, from the last identifier handed out before it was sent up to its own.
fn explain(
    model: &Model,
    object: &str,
    transaction: &Transaction,
    Decision { history_id, verdict, .. }: &Decision,
    handed_out: &Frontier,
) -> Option<Effect> {
    let now_ms = millisecond_of(history_id);
    let before = transaction.began_us().and_then(|began_us| handed_out.before(began_us));
    let asked = before.map_or(0, |it| nanosecond_of(it.history_id))..=nanosecond_of(history_id);
    let effects = || {
        transaction.suspects().flat_map(|send| {
            let others = edges_of_windows(object, send).filter(|edge| asked.contains(edge));
            let run = |asked_ns| {
                model.run_asked_at(object, send.message, &send.request, now_ms, asked_ns)
            };
            [*asked.end()].into_iter().chain(others).map(run)
        })
    };
    effects().find(|effect| effect.verdict == *verdict).or_else(|| effects().next())
}

/// The last times before each of its dated ids can be created, and before it no longer can.
fn edges_of_windows<'a>(object: &'a str, send: &'a Send) -> impl Iterator<Item = i64> + 'a {
    let named = send.request.steps.iter().flat_map(Step::targets).chain([object]);
    named.filter_map(creatable).flat_map(|times| [times.start() - 1, *times.end()])
}
