//! Random modules run as they are on the interpreter, and metered on both engines.
//!
//!     HOPWIRE_MODULES=0..100000 cargo test --release -p hopwire-vm --lib random_modules

use hopwire_model::Version;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use serde_json::json;
use wasm_encoder::{CustomSection, Section};
use wasmi::Val;
use wasmparser::{Export, ExternalKind, Payload};

use super::{REVISION, invocation, on_both_engines};
use crate::engine::{Exit, Instance, interpreter};
use crate::memory::{Cell, MARKS, Memory};
use crate::meter::Fault;
use crate::run::Run;
use crate::transaction::Transaction;
use crate::{Need, Program, World};

const MESSAGES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const FUEL: i32 = 20_000;

fn generate(seed: u64) -> Vec<u8> {
    let mut random = StdRng::seed_from_u64(seed);
    let entries = MESSAGES.map(|name| format!(r#"(func (export "account.{name}"))"#)).concat();
    let exports = format!(
        r#"(module {entries} (memory (export "memory") 1 3)
           (global (export "__asyncify_state") (mut i32) (i32.const 0))
           (global (export "i64") (mut i64) (i64.const 0))
           (global (export "f32") (mut f32) (f32.const 0))
           (global (export "f64") (mut f64) (f64.const 0)))"#
    );
    let is_extended = seed % 2 == 1;
    let config = wasm_smith::Config {
        exports: Some(wat::parse_str(exports).unwrap()),
        // Left to themselves, most trap within a few instructions.
        disallow_traps: random.random(),
        allow_start_export: false,
        min_funcs: 4,
        min_types: 4,
        max_funcs: 12,
        max_imports: 0,
        max_memories: 0,
        max_instructions: 400,
        max_table_elements: 200,
        // Most such modules drop a segment, and are refused. `copies_fills_...` covers the rest.
        bulk_memory_enabled: is_extended && random.random(),
        exceptions_enabled: false,
        extended_const_enabled: is_extended,
        gc_enabled: false,
        memory64_enabled: false,
        multi_value_enabled: is_extended,
        reference_types_enabled: is_extended && random.random(),
        relaxed_simd_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        ..Default::default()
    };
    let mut noise = vec![0; 1 << 15];
    random.fill_bytes(&mut noise);
    let module = wasm_smith::Module::new(config, &mut arbitrary::Unstructured::new(&noise));
    with_schema(module.unwrap().to_bytes(), &MESSAGES)
}

fn with_schema(mut module: Vec<u8>, messages: &[&str]) -> Vec<u8> {
    let message = |name| json!({"name": name, "creates": false, "parameters": []});
    let messages = Vec::from_iter(messages.iter().map(message));
    let schema =
        json!({"name": "p", "kinds": [{"name": "account", "fields": [], "messages": messages}]});
    let data = schema.to_string().into_bytes().into();
    CustomSection { name: "hopwire.schema".into(), data }.append_to(&mut module);
    module
}

struct Nowhere;

impl World for Nowhere {
    fn read(&mut self, _: &Need) -> Option<Version> {
        None
    }
}

/// How a metered message ends, and all the bytes that it leaves. It also checks the marks.
fn run_metered(program: &Program, instance: &mut dyn Instance, message: &str) -> (Exit, Vec<u8>) {
    instance.memory().load(&program.image);
    let mut fresh = instance.memory().0.to_vec();
    instance.memory().set(Cell::FUEL, FUEL);
    instance.memory().set(Cell::STACK, program.stack_bytes() as i32);
    let (invocation, world) = (invocation(&program.schema, message, &json!({})), &mut Nowhere);
    let mut run = Run::new(program, Transaction::new(&invocation, REVISION), world);
    let exit = instance.call(program.entry(&invocation.call).unwrap().number, &mut run).unwrap();

    let mut memory = instance.memory();
    let (left, mut patch) = (memory.0.to_vec(), Vec::new());
    fresh.resize(left.len(), 0);
    memory.write_patch(&program.image, &mut patch);
    memory.reset(&program.image);
    assert!(memory.0[MARKS..] == fresh[MARKS..], "a write was not marked");
    memory.apply_patch(&patch).unwrap();
    assert!(memory.program() == Memory(&mut left.clone()).program());
    assert!(memory.globals(&program.image) == Memory(&mut left.clone()).globals(&program.image));
    (exit, left)
}

/// Checks that the module, as it was written, ends as `exit` and leaves `expected`.
fn check_unmetered(module: &[u8], message: &str, exit: Exit, expected: &Memory) {
    let mut config = wasmi::Config::default();
    let engine = wasmi::Engine::new(config.set_max_recursion_depth(1 << 16));
    let mut store = wasmi::Store::new(&engine, ());
    let compiled = wasmi::Module::new(&engine, module).unwrap();
    let instance = wasmi::Instance::new(&mut store, &compiled, &[]).unwrap();
    let entry = instance.get_typed_func::<(), ()>(&store, &format!("account.{message}")).unwrap();
    let called = entry.call(&mut store, ());
    assert_eq!(
        called.map_or_else(|error| interpreter::exit(&error), |()| Ok(Exit::Returned)),
        Ok(exit)
    );
    assert!(instance.get_memory(&store, "memory").unwrap().data(&store) == expected.program());
    let exports = wasmparser::Parser::new(0).parse_all(module).find_map(|payload| match payload {
        Ok(Payload::ExportSection(exports)) => Some(exports.into_iter().map(Result::unwrap)),
        _ => None,
    });
    for Export { name, index, .. } in exports.unwrap().filter(|e| e.kind == ExternalKind::Global) {
        let bits = match instance.get_global(&store, name).unwrap().get(&store) {
            Val::I32(number) => number.to_le_bytes().to_vec(),
            Val::I64(number) => number.to_le_bytes().to_vec(),
            Val::F32(number) => number.to_bits().to_le_bytes().to_vec(),
            Val::F64(number) => number.to_bits().to_le_bytes().to_vec(),
            other => panic!("{other:?}"),
        };
        assert!(expected.0[Cell::global(index).0..].starts_with(&bits), "global {name}");
    }
}

/// Answers how many of the messages ended without meeting a limit, and so were compared three ways.
fn compare(module: &[u8], messages: &[&str]) -> usize {
    let programs = on_both_engines(module);
    let is_within_limits = |message: &&&str| {
        let [(exit, mut native), (other_exit, interpreted)] = programs.each_ref().map(|program| {
            run_metered(program, &mut *program.code.instantiate().unwrap(), message)
        });
        assert_eq!(exit, other_exit, "{message}");
        assert!(native == interpreted, "{message} leaves other fuel, marks or memory");
        let memory = Memory(&mut native);
        let is_within_limits = Fault::from_code(memory.get(Cell::FAULT)).is_none();
        if is_within_limits {
            check_unmetered(module, message, exit, &memory);
        }
        is_within_limits
    };
    messages.iter().filter(is_within_limits).count()
}

#[test]
fn random_modules_compute_the_same_metered_or_not_and_on_either_engine() {
    let range = std::env::var("HOPWIRE_MODULES").unwrap_or("0..400".into());
    let (first, end) = range.split_once("..").expect("FIRST..END");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let mut compared = 0;
    for seed in seeds.clone() {
        let module = generate(seed);
        // Some have segments out of bounds.
        if crate::inspect(&module).is_ok() {
            let checked = std::panic::catch_unwind(|| compare(&module, &MESSAGES));
            compared += checked.unwrap_or_else(|_| panic!("with seed {seed}"));
        }
    }
    println!("{compared} runs were compared");
    assert!(compared >= seeds.count(), "only {compared} runs were compared");
}

#[test]
fn copies_fills_and_stores_at_every_edge_do_as_they_do_unmetered() {
    const EDGES: [i64; 10] = [0, 1, 253, 256, 65_533, 65_536, 65_537, 1 << 31, -65_536, -1];
    let mut bodies = Vec::new();
    for (a, b) in EDGES.into_iter().flat_map(|a| EDGES.map(|b| (a, b))) {
        let (first, offset) = (format!("(i32.const {a})"), b as u32);
        bodies.push(format!("(i64.store offset={offset} {first} (i64.const -1))"));
        bodies.push(format!("(i32.store (i32.const 0) (i32.load offset={offset} {first}))"));
        bodies.push(format!("(memory.fill {first} (i32.const 7) (i32.const {b}))"));
        let copy = |length| format!("(memory.copy {first} (i32.const {b}) (i32.const {length}))");
        bodies.extend([0, 3, 600].map(copy));
        let init = |(segment, length)| {
            format!("(memory.init {segment} {first} (i32.const {b}) (i32.const {length}))")
        };
        bodies.extend([(0, 0), (0, 3), (1, 0), (1, 300)].map(init));
    }
    let grow = "(i32.store (i32.const 0) (memory.grow (i32.const 2))) (i32.store (i32.const 99999) (memory.size))";
    bodies.push(grow.into());
    let mut compared = 0;
    for bodies in bodies.chunks(100) {
        let names = Vec::from_iter((0..bodies.len()).map(|number| format!("m{number}")));
        let function = |(name, body)| format!(r#"(func (export "account.{name}") {body})"#);
        let functions = String::from_iter(names.iter().zip(bodies).map(function));
        let module = format!(
            r#"(module {functions} (memory (export "memory") 1 3) (data (i32.const 0) "{0}") (data "{0}")
               (global (export "__asyncify_state") (mut i32) (i32.const 0)))"#,
            "abcdefg".repeat(99),
        );
        let names = Vec::from_iter(names.iter().map(String::as_str));
        compared += compare(&with_schema(wat::parse_str(module).unwrap(), &names), &names);
    }
    // The longest fills run out of fuel first.
    assert_eq!(compared, bodies.len() - 3 * EDGES.len());
}
