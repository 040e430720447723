//! Looks for the longest that a module which is not interpreted can take to compile. Each shape of
//! function is made as large as is allowed, in one function and spread over many.
//!
//!     cargo run --release -p hopwire-vm --example compile_time [SHAPE]

use std::time::Instant;

use hopwire_model::Digest;
use hopwire_vm::{Compiler, is_compiled};

/// A name, and a function's body, given how often to repeat its middle.
type Shape = (&'static str, fn(usize) -> String);

fn each(count: usize, text: impl Fn(usize) -> String) -> String {
    (0..count).map(text).collect()
}

/// Keeps `locals` values alive across `middle`.
fn around(locals: usize, middle: String) -> String {
    let before = each(locals, |i| format!("(local.set {i} (i32.load offset={i} (i32.const 0)))"));
    let after = each(locals, |i| format!("(i32.store (i32.const 0) (local.get {i}))"));
    format!("(local {}) {before} {middle} {after}", "i32 ".repeat(locals))
}

fn repeated(locals: usize, count: usize, text: &str) -> String {
    around(
        locals,
        each(count, |i| {
            text.replace("%L", &(i % locals).to_string()).replace("%N", &i.to_string())
        }),
    )
}

fn nested(locals: usize, count: usize, open: &str, close: &str) -> String {
    let inmost = each(locals, |i| format!("(local.set {i} (i32.load (local.get {i})))"));
    around(locals, format!("{} {inmost} {}", open.repeat(count), close.repeat(count)))
}

const BRANCH: &str = "(if (local.get %L) (then (local.set %L (i32.load (local.get %L)))))";
const LOOP: &str = "(loop (br_if 0 (local.tee %L (i32.load (local.get %L)))))";

fn exits(locals: usize, count: usize) -> String {
    let exit = |i| format!("(br_if 0 (local.tee {0} (i32.load (local.get {0}))))", i % locals);
    around(locals, format!("(block {})", each(count, exit)))
}

fn switch(locals: usize, count: usize) -> String {
    let case = |i| {
        format!(
            "end (local.set {0} (i32.load (local.get {0}))) (br_if {1} (local.get 0))",
            i % locals,
            count - 1 - i
        )
    };
    let targets = each(count, |i| format!("{i} "));
    let (blocks, cases) = ("block ".repeat(count), each(count, case));
    around(locals, format!("loop {blocks} (br_table {targets} (local.get 0)) {cases} end"))
}

const SHAPES: &[Shape] = &[
    ("empty", |n| "nop ".repeat(n)),
    ("sums", |n| {
        repeated(
            2,
            n,
            "(local.set 0 (i32.add (i32.xor (local.get 0) (local.get 1)) (i32.const %N)))",
        )
    }),
    ("divisions", |n| {
        around(1, format!("local.get 0 {} local.set 0", "i32.const 7 i32.rem_s ".repeat(n)))
    }),
    ("floats", |n| {
        format!("(f64.store (i32.const 0) (f64.load (i32.const 0)) {})", "f64.sqrt ".repeat(n))
    }),
    ("conversions", |n| {
        around(
            1,
            format!("local.get 0 {} local.set 0", "f32.convert_i32_u i32.trunc_f32_u ".repeat(n)),
        )
    }),
    ("loads", |n| around(1, format!("local.get 0 {} local.set 0", "i32.load ".repeat(n)))),
    ("stores", |n| repeated(8, n, "(i32.store offset=%N (local.get %L) (local.get 0))")),
    ("constants", |n| repeated(1, 2 * n, "(i32.store (i32.const 8) (i32.const %N))")),
    ("hoisted", |n| {
        around(
            1,
            format!(
                "(loop {} (br_if 0 (local.get 0)))",
                each(2 * n, |i| format!(
                    "(i32.store (i32.const 0) (i32.mul (local.get 0) (i32.const {})))",
                    3 + 2 * (i % n)
                ))
            ),
        )
    }),
    ("reused", |n| {
        around(
            1,
            each(2 * n, |i| {
                format!(
                    "(if (i32.mul (local.get 0) (i32.const {})) (then (call $idle)))",
                    3 + 2 * (i % n)
                )
            }),
        )
    }),
    ("operands", |n| {
        around(
            1,
            format!(
                "{} {} drop",
                "(i32.load (local.get 0)) (call $idle)".repeat(n + 1),
                "i32.add ".repeat(n)
            ),
        )
    }),
    ("calls", |n| repeated(1, n, "(call $idle)")),
    ("calls-wide", |n| repeated(200, n, "(call $idle)")),
    ("indirect", |n| repeated(8, n, "(call_indirect (local.get %L))")),
    ("copies", |n| repeated(8, n, "(memory.copy (local.get %L) (local.get 0) (local.get 1))")),
    ("branches", |n| repeated(4, n, BRANCH)),
    ("branches-wide", |n| repeated(200, n, BRANCH)),
    ("loops", |n| repeated(4, n, LOOP)),
    ("loops-wide", |n| repeated(200, n, LOOP)),
    ("exits", |n| exits(4, n)),
    ("exits-wide", |n| exits(200, n)),
    ("switch-widest", |n| switch(1000, n)),
    ("branches-widest", |n| repeated(1000, n, BRANCH)),
    ("nested-loops-widest", |n| nested(1000, n, "loop ", "(br_if 0 (local.get 0)) end ")),
    ("switch", |n| switch(4, n)),
    ("switch-wide", |n| switch(200, n)),
    ("table", |n| {
        around(
            30,
            format!(
                "(loop (block (local.set 1 (i32.load (local.get 1))) (br_table {} (local.get 0))))",
                "0 1 ".repeat(n)
            ),
        )
    }),
    ("nested-loops", |n| nested(4, n, "loop ", "(br_if 0 (local.get 0)) end ")),
    ("nested-loops-wide", |n| nested(200, n, "loop ", "(br_if 0 (local.get 0)) end ")),
    ("nested-ifs", |n| nested(4, n, "local.get 0 if ", "end ")),
    ("nested-ifs-wide", |n| nested(200, n, "local.get 0 if ", "end ")),
];

fn module(body: &str, copies: usize) -> Vec<u8> {
    let schema =
        r#"{\"name\": \"p\", \"kinds\": [{\"name\": \"k\", \"fields\": [], \"messages\": []}]}"#;
    let functions = format!("(func {body})").repeat(copies);
    let text = format!(
        r#"(module (@custom "hopwire.schema" "{schema}") (memory (export "memory") 1) (table 9 funcref)
           (global (export "__asyncify_state") (mut i32) (i32.const 0)) (func $idle) {functions})"#
    );
    wat::parse_str(text).expect("the shape is well formed")
}

/// To within a few percent.
fn largest(module: impl Fn(usize) -> Vec<u8>) -> usize {
    let passes = |count: &usize| is_compiled(&module(*count));
    let power = (0..21).map(|power| 1 << power).take_while(passes).last().unwrap_or(1);
    (0..16).map(|step| power + power * step / 16).take_while(passes).last().unwrap_or(1)
}

fn time(module: &[u8]) -> String {
    let began = Instant::now();
    Compiler::default().compile(Digest::of(module), module).expect("it passed inspection");
    format!("{:5.2} s", began.elapsed().as_secs_f64())
}

fn main() {
    let wanted = std::env::args().nth(1);
    for (name, shape) in
        SHAPES.iter().filter(|shape| wanted.as_ref().is_none_or(|name| name == shape.0))
    {
        let most = largest(|count| module(&shape(count), 1));
        let spreads = [most, most.div_ceil(8), most.div_ceil(64), 1].map(|count| {
            let body = shape(count);
            let copies = largest(|copies| module(&body, copies));
            format!("{copies:6} x {count:<6} {}", time(&module(&body, copies)))
        });
        println!("{name:18}{}", spreads.join("  "));
    }
}
