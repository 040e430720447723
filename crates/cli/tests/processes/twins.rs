//! Tallyhall in TypeScript does what Tallyhall in AssemblyScript does, so their costs can be compared.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_local::TALLYHALL;
use hopwire_model::schema::{Field, Type};
use hopwire_model::{
    Call, Caller, Claim, DATED_ID_WINDOW_DEFAULT, Digest, ObjectId, Revision, Role, Time, Verdict,
    Version,
};
use hopwire_vm::{Finished, Invocation, Machine, Need, Step, World, inspect};
use rand::prelude::*;
use serde_json::{Value, json};

const FIRMS: [&str; 2] = ["a", "b"];

#[derive(Default)]
struct Objects(BTreeMap<ObjectId, Version>);

impl World for Objects {
    fn read(&mut self, need: &Need) -> Option<Version> {
        Some(self.0.get(&need.object).cloned().unwrap_or_default())
    }
}

fn id(kind: &str, random: &mut StdRng) -> String {
    let firm = FIRMS.choose(random).unwrap();
    match kind {
        "firm" => format!("firm:{firm}@{firm}"),
        _ => format!("{kind}:{}@{firm}", random.random_range(0..2)),
    }
}

fn argument(name: &str, r#type: &Type, random: &mut StdRng) -> Value {
    match (r#type, name) {
        (Type::Bool, _) => json!(random.random_bool(0.15)),
        (Type::I32, _) => json!(random.random_range(-1..3)),
        (Type::I64, "quantity" | "amount") => json!(random.random_range(0..40)),
        (Type::I64, _) => json!(random.random_range(-20..1_100)),
        (Type::String, "instrument") => json!(if random.random_bool(0.9) { "X" } else { "Y" }),
        (Type::String, "parent") => json!(["", "", "0@a"].choose(random)),
        (Type::String, _) => json!(FIRMS.choose(random)),
        (Type::Ref(kind), _) => json!(id(kind, random)),
        (Type::Array(element), _) => {
            (0..random.random_range(0..3)).map(|_| argument(name, element, random)).collect()
        }
        _ => unreachable!("Tallyhall takes no such argument"),
    }
}

/// A letter names the version that sent it.
fn but_for_letters(Finished { verdict, claims, .. }: &Finished) -> (&Verdict, Vec<&Claim>) {
    (verdict, claims.iter().filter(|claim| !claim.object.is_letter()).collect())
}

#[test]
fn both_tallyhalls_give_random_messages_the_same_verdicts_and_claims() {
    let (schema, mut machine) = (inspect(TALLYHALL).unwrap(), Machine::new());
    let programs = [TALLYHALL, &crate::typescript::tallyhall()].map(|module| {
        machine.load(Digest::of(module), module).unwrap();
        Digest::of(module)
    });
    let messages =
        schema.kinds.iter().flat_map(|kind| kind.messages.iter().map(|it| (&kind.name, it)));
    let (messages, mut committed) = (Vec::from_iter(messages), BTreeSet::new());
    for seed in 0..60 {
        let (random, mut objects) = (&mut StdRng::seed_from_u64(seed), Objects::default());
        for serial in 1..1_000 {
            let (kind, message) = messages.choose(random).unwrap();
            let given = |it: &Field| (it.name.to_string(), argument(&it.name, &it.r#type, random));
            let arguments: Value = message.parameters.iter().map(given).collect();
            let role = if random.random() { Role::Operator } else { Role::Member };
            let call = Call {
                object: id(kind, random).parse().unwrap(),
                message: message.name.clone(),
                arguments: message.encode_arguments(&arguments).unwrap(),
                caller: Caller { role, name: FIRMS[0].into() },
                key: serial.to_string().into(),
            };
            let (time, dated_id_window) = (Time(1), DATED_ID_WINDOW_DEFAULT);
            let [old, new] = programs.map(|program| {
                let (call, eras) = (call.clone(), Default::default());
                let invocation =
                    Invocation { call, program, time, now: time, dated_id_window, eras };
                match machine.start(&invocation, Revision::new(time, serial), &mut objects) {
                    Step::Finished(finished) => finished,
                    step => panic!("{step:?}"),
                }
            });
            assert_eq!(but_for_letters(&old), but_for_letters(&new), "{call:?} {arguments}");
            for claim in old.claims.iter().filter(|claim| claim.appends()) {
                let version = objects.0.entry(claim.object.clone()).or_default();
                *version = claim.applied_to(version);
            }
            if let Verdict::Returned(_) = old.verdict {
                committed.insert((kind, &message.name));
            }
        }
    }
    assert_eq!(committed.len(), messages.len(), "only these were ever committed: {committed:?}");
}
