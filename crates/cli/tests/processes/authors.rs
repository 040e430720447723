//! Writing a program in either language: starting it, testing it, and being told where it failed.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::SystemTime;

use hopwire_client::Outcome;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Ran, TestCluster, copy_dir, eventually, hopwire, run};

const EXAMPLE: &str = "../../sdk/rust/example";
/// Every node compiles the module, which on a busy machine outlasts the default patience.
const DEPLOY: [&str; 2] = ["deploy", "--patience=90s"];

fn run_in(dir: &Path, mut command: Command) -> Ran {
    static RUSTC: LazyLock<String> = LazyLock::new(|| {
        run(&mut Command::new("../../scripts/wasm32-rustc")).expect_code(0).stdout.trim().into()
    });
    // Shared, so that the macros' dependencies are compiled once.
    let target = Path::new(env!("CARGO_TARGET_TMPDIR")).join("rust-programs");
    run(command.current_dir(dir).env("RUSTC", &*RUSTC).env("CARGO_TARGET_DIR", target))
}

/// What `hopwire new` makes.
struct Program {
    dir: PathBuf,
    _parent: TempDir,
}

impl Program {
    /// Rust programs share a target folder, so each needs a name of its own.
    fn new(name: &str, flags: &[&str]) -> Self {
        let parent = tempfile::tempdir().unwrap();
        run(hopwire(["new", name]).args(flags).current_dir(&parent)).expect_code(0);
        Self { dir: parent.path().join(name), _parent: parent }
    }

    fn write(&self, file: &str, text: &str) {
        fs::write(self.dir.join(file), text).unwrap();
    }

    fn hopwire(&self, command: &str) -> Ran {
        run_in(&self.dir, hopwire([command]))
    }

    async fn deploy(&self, file: &str, source: &str, cluster: &TestCluster) {
        self.write(file, source);
        run_in(&self.dir, cluster.hopwire(DEPLOY)).expect_code(0);
    }
}

async fn refusal(cluster: &TestCluster, object: &str, message: &str, arguments: Value) -> String {
    match cluster.client.send(object, message, &arguments).await {
        Outcome::Refused(refusal) => format!("{}: {}", refusal.code, refusal.message),
        other => panic!("expected a refusal, but it ended {other}"),
    }
}

#[test]
fn a_new_program_passes_its_tests_until_it_is_broken() {
    for (flags, source, sdk) in [
        (&[][..], "index.ts", ".sdk/index.d.ts"),
        (&["--assemblyscript"][..], "index.ts", ".sdk/hopwire.d.ts"),
        (&["--rust"][..], "src/lib.rs", ".sdk/hopwire/Cargo.toml"),
    ] {
        let program = Program::new("fresh-one", flags);
        assert!(program.dir.join(sdk).exists());
        program.hopwire("test").expect_code(0).expect_text("3 passed, 0 failed");

        // The module is built again if anything has changed, even the module, and only then.
        let module = program.dir.join("fresh-one.wasm");
        program.write("fresh-one.wasm", "damaged");
        program.hopwire("test").expect_code(0);
        let written = module.metadata().unwrap().modified().unwrap();
        program.hopwire("test").expect_code(0);
        assert_eq!(module.metadata().unwrap().modified().unwrap(), written);

        let text = fs::read_to_string(program.dir.join(source)).unwrap();
        program
            .write(source, &text.replace(").sweets.add(sweets)", ").sweets.add(sweets / sweets)"));
        let ran = program.hopwire("test").expect_code(1).expect_text("2 passed, 1 failed");
        ran.expect_text("tests/jar.test:8:").expect_text("but got sweets=1");

        fs::remove_dir_all(program.dir.join("tests")).unwrap();
        program.hopwire("test").expect_code(1).expect_text("no test was run");
    }
}

#[test]
fn assemblyscript_means_what_it_seems_to() {
    let dir = tempfile::tempdir().unwrap();
    copy_dir("../../sdk/assemblyscript/test/meaning".as_ref(), dir.path());
    fs::rename(dir.path().join("packages"), dir.path().join("node_modules")).unwrap();
    run_in(dir.path(), hopwire(["test"])).expect_code(0);
}

const MEANING_IN_RUST: &str = "
use std::collections::{BTreeSet, HashSet};
use hopwire::*;
#[object] struct Box { #[default(-3_000_000_000)] floor: i64, #[default([1])] seats: Vec<i32> }
#[messages] impl Box {
    #[create] fn open(&mut self, others: Vec<Ref<Box>>) -> i32 {
        let distinct: HashSet<_> = others.iter().collect();
        assert_eq!(distinct.len(), others.iter().collect::<BTreeSet<_>>().len());
        distinct.iter().for_each(|other| other.create().seats.push(2));
        distinct.len() as i32
    }
}";

#[test]
fn rust_keeps_equal_references_once_and_gives_each_object_its_own_defaults() {
    let program = Program::new("meaning", &["--rust"]);
    program.write("src/lib.rs", MEANING_IN_RUST);
    let steps = r#"test it
        send box:a open others=["box:b","box:c","box:b"] => 2
        get box:a => floor=-3000000000 seats=[1]
        get box:c => floor=-3000000000 seats=[1,2]"#;
    program.write("tests/jar.test", steps);
    program.hopwire("test").expect_code(0);
}

#[test]
fn assemblyscript_and_rust_conserve_their_tallies() {
    const ASSEMBLYSCRIPT: &str = r#"@object class Jar {
        unit: string = "";
        @conserved("sweets", { by: "unit" }) sweets: Tally = new Tally();
        @create @issues("sweets") open(unit: string): void { this.unit = unit; this.sweets.add(9); }
        @message give(to: Ref<Jar>): void { this.sweets.add(-1); to.get().sweets.add(1); }
    }"#;
    const RUST: &str = r#"use hopwire::{Ref, Tally, messages, object};
        #[object] struct Jar { unit: String, #[conserved("sweets", by = unit)] sweets: Tally }
        #[messages] impl Jar {
            #[create] #[issues("sweets")]
            fn open(&mut self, unit: String) { self.unit = unit; self.sweets.add(9); }
            #[message] fn give(&self, to: Ref<Jar>) { self.sweets.add(-1); to.get().sweets.add(1); }
        }"#;
    const STEPS: &str =
        "send jar:a open unit=mint\nsend jar:b open unit=mint\nsend jar:c open unit=fudge
        test giving\nsend jar:a give to=jar:b\nsend jar:a give to=jar:c => refused unbalanced";
    for (flag, file, source) in
        [("--assemblyscript", "index.ts", ASSEMBLYSCRIPT), ("--rust", "src/lib.rs", RUST)]
    {
        let program = Program::new("conserving", &[flag]);
        program.write(file, source);
        program.write("tests/jar.test", STEPS);
        program.hopwire("test").expect_code(0).expect_text("1 passed");
    }
}

const SWAPS_IN_RUST: &str = "
use std::mem::swap;
use hopwire::*;
#[object] struct Jar { lid: i32, sweets: Tally, nuts: Tally }
#[messages] impl Jar {
    #[create] fn open(&mut self, n: i32) { self.lid = n; self.sweets.add(n.into()) }
    #[message] fn lids(&mut self, with: Ref<Jar>) { swap(&mut self.lid, &mut with.get_mut().lid) }
    #[message] fn sweets(&mut self, with: Ref<Jar>) { swap(&mut self.sweets, &mut with.get_mut().sweets) }
    #[message] fn jars(&mut self, with: Ref<Jar>) { swap(self, &mut with.get_mut()) }
    #[message] fn within(&mut self) { swap(&mut self.sweets, &mut self.nuts) }
}";

#[test]
fn rust_refuses_to_swap_tallies() {
    let program = Program::new("swaps", &["--rust"]);
    program.write("src/lib.rs", SWAPS_IN_RUST);
    let steps = "test it
        send jar:a open n=100
        send jar:b open n=7
        send jar:a sweets with=jar:b => refused trapped
        send jar:a jars with=jar:b => refused trapped
        send jar:a within => refused trapped
        send jar:a lids with=jar:b
        get jar:a => lid=7 sweets=100 nuts=0";
    program.write("tests/jar.test", steps);
    program.hopwire("test").expect_code(0);
}

#[test]
fn rust_is_built_from_its_dependencies_as_they_are_now() {
    let program = Program::new("dependent", &["--rust"]);
    let mut manifest = fs::read_to_string(program.dir.join("Cargo.toml")).unwrap();
    for (name, is_macro) in [("fees", false), ("rates", true)] {
        fs::create_dir_all(program.dir.join(name).join("src")).unwrap();
        let package =
            format!("[package]\nname='{name}'\nedition='2024'\n[lib]\nproc-macro={is_macro}");
        program.write(&format!("{name}/Cargo.toml"), &package);
        manifest += &format!("\n[dependencies.{name}]\npath='{name}'\n");
    }
    program.write("Cargo.toml", &manifest);
    let source = "use hopwire::*; #[object] struct A {} #[messages] impl A {
        #[create] fn open(&self) -> Vec<i32> { vec![fees::FEE, rates::rate!()] } }";
    program.write("src/lib.rs", source);
    let rates = r#"use proc_macro::TokenStream;
        #[proc_macro] pub fn rate(_: TokenStream) -> TokenStream { "EDITION".parse().unwrap() }"#;
    for edition in ["1", "2"] {
        for (file, text) in
            [("fees/src/lib.rs", "pub const FEE: i32 = EDITION;"), ("rates/src/lib.rs", rates)]
        {
            // As when a file is put back from a backup.
            program.write(file, &text.replace("EDITION", edition));
            let edited = fs::File::open(program.dir.join(file)).unwrap();
            edited.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
        program
            .write("tests/jar.test", &format!("test it\nsend a:a open => [{edition},{edition}]"));
        program.hopwire("test").expect_code(0);
    }
}

/// People copy these. Each is taken as it is, with only a message added that opens an account.
#[test]
fn no_program_on_a_front_page_lets_a_member_steal() {
    let in_typescript = "db.kinds.account.create('start', { args: { firm: t.string } },
        (_, { firm }) => ({ firm, balance: 1000n }));";
    let in_assemblyscript =
        "@create start(firm: string): void { this.firm = firm; this.balance.add(1000); } }";
    let in_rust = "#[create] fn start(&mut self, firm: String) { self.firm = firm; self.balance.add(1000) } }";
    let steps = "test theft
        send account:acme start firm=acme
        send account:mallory start firm=mallory
        as mallory
        send account:mallory pay to=account:acme amount=-500 => refused bad_amount
        send account:acme pay to=account:mallory amount=500 => refused not_found
        send account:mallory pay to=account:acme amount=1001 => refused insufficient_funds
        send account:mallory pay to=account:acme amount=1
        get account:mallory => balance=999";
    for (page, fence, flags, file, opening) in [
        ("README.md", "```ts\n", &[][..], "index.ts", in_typescript),
        ("sdk/typescript/README.md", "```ts\n", &[][..], "index.ts", in_typescript),
        (
            "sdk/assemblyscript/README.md",
            "```ts\n",
            &["--assemblyscript"][..],
            "index.ts",
            in_assemblyscript,
        ),
        ("sdk/rust/README.md", "```rust\n", &["--rust"][..], "src/lib.rs", in_rust),
    ] {
        let text = fs::read_to_string(Path::new("../..").join(page)).unwrap();
        let (source, _) = text.split_once(fence).unwrap().1.split_once("\n```").unwrap();
        // Where messages are methods, the opening goes inside the last block.
        let source = source.strip_suffix('}').unwrap_or(source);
        let program = Program::new("front_page", flags);
        program.write(file, &format!("{source}{opening}"));
        program.write("tests/jar.test", steps);
        program.hopwire("test").expect_code(0);
    }
}

#[tokio::test]
async fn a_deployment_is_of_the_source_as_it_is_now() {
    let cluster = TestCluster::start().await;
    let assemblyscript = "@object class Ts { @create open(): i32 { return EDITION; } }";
    let rust = "use hopwire::*; #[object] struct Rs {}
                #[messages] impl Rs { #[create] fn open(&self) -> i32 { EDITION } }";
    for (kind, flags, file, source) in [
        ("ts", &["--assemblyscript"][..], "index.ts", assemblyscript),
        ("rs", &["--rust"][..], "src/lib.rs", rust),
    ] {
        let program = Program::new(&format!("edited_{kind}"), flags);
        let deploy = || run_in(&program.dir, cluster.hopwire(DEPLOY));
        program.write(file, &source.replace("EDITION", "1"));
        program.hopwire("build").expect_code(0);

        program.write(file, source);
        deploy().expect_code(1).expect_text("nothing was deployed");

        program.write(file, &source.replace("EDITION", "1"));
        program.hopwire("build").expect_code(0);
        // As when a file is put back from a backup.
        program.write(file, &source.replace("EDITION", "2"));
        let edited = fs::File::open(program.dir.join(file)).unwrap();
        edited.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        deploy().expect_code(0);
        assert_eq!(cluster.commit(&format!("{kind}:a"), "open", json!({})).await.result, 2);
    }
}

const CRASHING_ASSEMBLYSCRIPT: &str = "\
@object class Ts {
  @create pick(other: Ref<Ts>, index: i32): i64 {
    other.exists();
    const numbers = [1, 0];
    return <i64>60 / numbers[index];
  }
}";

const CRASHING_RUST: &str = "\
#[hopwire::object] struct Rs {}
#[hopwire::messages] impl Rs {
    #[create] fn pick(&self, other: hopwire::Ref<Self>, index: i32) -> i64 {
        other.exists();
        60 / [1, 0][(index * 2 / 2) as usize]
    }
}";

#[tokio::test]
async fn a_cluster_says_on_which_line_a_program_trapped_after_a_hop() {
    let cluster = TestCluster::start().await;
    Program::new("crashing_ts", &["--assemblyscript"])
        .deploy("index.ts", CRASHING_ASSEMBLYSCRIPT, &cluster)
        .await;
    Program::new("crashing_rs", &["--rust"]).deploy("src/lib.rs", CRASHING_RUST, &cluster).await;
    for (prefix, index, expected) in [
        ("ts:a", 1, "index.ts:5: integer divide by zero"),
        ("ts:a", 2, "index.ts:5: Index out of range"),
        ("rs:a", 1, "src/lib.rs:5: attempt to divide by zero"),
        ("rs:a", 2, "src/lib.rs:5: index out of bounds: the len is 2 but the index is 2"),
        ("rs:a", i32::MAX, "src/lib.rs:5: attempt to multiply with overflow"),
    ] {
        let (here, there) = (cluster.id_on(0, prefix).await, cluster.id_on(1, prefix).await);
        let got = refusal(&cluster, &here, "pick", json!({"other": there, "index": index})).await;
        assert_eq!(got, format!("trapped: {expected}"));
    }
}

#[tokio::test]
async fn the_rust_example_holds_an_auction_across_three_controllers() {
    run_in(EXAMPLE.as_ref(), hopwire(["test"])).expect_code(0);
    let cluster = TestCluster::start().await;
    run_in(EXAMPLE.as_ref(), cluster.hopwire(DEPLOY)).expect_code(0);
    let (ann, bob) = (cluster.id_on(1, "purse:ann").await, cluster.id_on(2, "purse:bob").await);
    let (vase, urn) = (cluster.id_on(0, "lot:vase").await, cluster.id_on(0, "lot:urn").await);
    for purse in [&ann, &bob] {
        cluster.commit(purse, "open", json!({"member": "someone", "coins": 100})).await;
    }
    cluster.commit(&vase, "offer", json!({"seller": ann, "seconds": 3600})).await;
    cluster.commit(&vase, "bid", json!({"from": ann, "coins": 50})).await;
    let outbid = cluster.commit(&vase, "bid", json!({"from": bob, "coins": 60})).await;
    assert_eq!(outbid.route.len(), 3, "{:?}", outbid.route);
    assert_eq!([cluster.field(&ann, "coins").await, cluster.field(&bob, "coins").await], [100, 40]);

    // One lot is closed early by the operator, and the other by its timer.
    cluster.commit(&vase, "close", json!({})).await;
    cluster.commit(&urn, "offer", json!({"seller": ann, "seconds": 0})).await;
    eventually("the letters", async || {
        let fields = cluster.client.get(&bob, None).await.unwrap()?.fields;
        let is_closed = cluster.client.get(&urn, None).await.unwrap().is_none();
        (is_closed && fields["won"] == json!([vase])).then_some(())
    })
    .await;
    assert_eq!(cluster.field(&ann, "coins").await, 160);
    run(&mut cluster.hopwire(["audit"])).expect_code(0);
}

const NOTE_IN_ASSEMBLYSCRIPT: &str = "
@object class Note {
  text: string = \"\";
  numbers: i64[] = [];
  @create open(text: string, numbers: i64[]): void { this.text = text; this.numbers = numbers; }
}";

const NOTE_IN_RUST: &str = r#"
use hopwire::*;
#[object] struct Note { text: String, numbers: Vec<i64>, #[default(["a\"b"])] tags: Vec<String> }
#[messages] impl Note {
    #[message] fn tags(&self) -> Vec<String> { self.tags.clone() }
    #[message] fn copy(&mut self, from: Ref<Note>) { self.text += &from.get().text; self.numbers.reverse() }
}"#;

#[tokio::test]
async fn a_rust_version_takes_over_the_objects_of_an_assemblyscript_one() {
    let cluster = TestCluster::start().await;
    Program::new("notes", &["--assemblyscript"])
        .deploy("index.ts", NOTE_IN_ASSEMBLYSCRIPT, &cluster)
        .await;
    for note in ["note:a", "note:b"] {
        cluster.commit(note, "open", json!({"text": "é", "numbers": [i64::MIN, i64::MAX]})).await;
    }
    Program::new("notes", &["--rust"]).deploy("src/lib.rs", NOTE_IN_RUST, &cluster).await;
    assert_eq!(cluster.commit("note:b", "tags", json!({})).await.result, json!(["a\"b"]));
    cluster.commit("note:a", "copy", json!({"from": "note:b"})).await;

    let get = async |note| cluster.client.get(note, None).await.unwrap().unwrap();
    let changed = json!({"text": "éé", "numbers": [i64::MAX, i64::MIN], "tags": ["a\"b"]});
    assert_eq!(get("note:a").await.fields, changed);
    assert_eq!(get("note:b").await.seq, 1, "reading an older object must not rewrite it");
    let aliased = refusal(&cluster, "note:a", "copy", json!({"from": "note:a"})).await;
    assert!(aliased.starts_with("same_object"), "{aliased}");
}

#[test]
fn a_mistake_in_who_owns_or_may_send_does_not_build_in_rust() {
    let program = Program::new("mistaken", &["--rust"]);
    for (fields, message, advice) in [
        ("", "#[message(anyone)] fn m(&self) {}", "owner or members"),
        ("", "#[message(owner)] fn m(&self) {}", "for the owner, but no field is"),
        ("#[owner] n: i64", "", "#[owner] marks a String"),
        ("", "#[message] fn m(&self, t: Timer) {}", "another's Timer"),
        ("n: u64", "", "cannot be stored or sent"),
    ] {
        let items = format!("#[object] struct A {{ {fields} }} #[messages] impl A {{ {message} }}");
        program.write("src/lib.rs", &format!("use hopwire::*; {items}"));
        program.hopwire("build").expect_code(1).expect_text(advice);
    }
}
