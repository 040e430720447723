//! Files and settings, as people save and type them, give what clean ones do.

use std::fs;
use std::path::Path;

use serde_json::Value;

use crate::harness::{Ran, TestCluster, hopwire, run};

fn save_as_windows_does(file: &Path) {
    let text = fs::read_to_string(file).unwrap();
    fs::write(file, format!("\u{feff}{}\r\n", text.trim_end().replace('\n', "\r\n"))).unwrap();
}

fn init(flag: &str, hosts: &str) -> Ran {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("hosts"), hosts).unwrap();
    let value = if flag == "--hosts" { hosts } else { "hosts" };
    run(hopwire(["init", "--dir", "c", "--json", flag, value]).current_dir(&dir))
}

fn urls(ran: Ran) -> Vec<Value> {
    let nodes = ran.expect_code(0).json()["nodes"].take();
    nodes.as_array().unwrap().iter().map(|node| node["url"].clone()).collect()
}

#[test]
fn a_list_of_hosts_may_have_marks_spaces_and_comments() {
    let clean = urls(init("--hosts", "127.0.1.1,127.0.2.1,[::1]"));
    assert_eq!(clean[..3], ["http://127.0.1.1:7400", "http://127.0.2.1:7400", "http://[::1]:7400"]);
    assert_eq!(urls(init("--hosts", "127.0.1.1, 127.0.2.1, ::1\r")), clean);
    for list in [
        "\u{feff}127.0.1.1\r\n127.0.2.1\r\n[::1]\r\n",
        "\u{feff}# ours\n127.0.1.1 # london, west\n\n 127.0.2.1\t#paris\n::1",
        "127.0.1.1\r127.0.2.1\r::1\r",
        "127.0.1.1, 127.0.2.1,\n::1\n",
    ] {
        assert_eq!(urls(init("--hosts-file", list)), clean, "{list:?}");
    }
    init("--hosts-file", "127.0.1.1\nhttp://127.0.2.1:7300\n")
        .expect_code(1)
        .expect_text("hosts:2")
        .expect_text("with no scheme");
}

#[tokio::test(flavor = "multi_thread")]
async fn variables_may_have_marks_spaces_and_line_ends() {
    let cluster = TestCluster::start_small().await;
    let manifest = cluster.manifest();
    let urls = format!("{}, {},\r", manifest.nodes[0].url, manifest.nodes[1].url);
    let token = format!("\u{feff}{}\r", manifest.token);
    run(hopwire(["status"]).env("HOPWIRE_URL", &urls).env("HOPWIRE_TOKEN", &token)).expect_code(0);
    run(&mut hopwire(["status", "--url", &urls, "--token", &token])).expect_code(0);
    let folder = cluster.folder();
    [folder.token_path(), folder.config_path()].iter().for_each(|file| save_as_windows_does(file));
    run(hopwire(["status", "--cluster"]).arg(folder.path())).expect_code(0);
}

#[test]
fn certificates_and_keys_may_have_been_saved_on_windows() {
    let dir = tempfile::tempdir().unwrap();
    let command = |words: &[&str]| {
        let mut command = hopwire(words);
        command.current_dir(&dir);
        command
    };
    run(&mut command(&["init", "--dir", ".", "--tls"])).expect_code(0);
    for file in ["tls/ca.pem", "tls/ca.key", "cluster.toml"] {
        save_as_windows_does(&dir.path().join(file));
    }
    fs::create_dir_all(dir.path().join("second/tls")).unwrap();
    for file in ["tls/ca.pem", "tls/ca.key"] {
        fs::copy(dir.path().join(file), dir.path().join("second").join(file)).unwrap();
    }
    run(&mut command(&["init", "--dir", "second", "--tls", "--hosts", "localhost, ::1"]))
        .expect_code(0);
    // Nothing listens on port 1, which is found only once the authority has been loaded.
    let status = ["status", "--url", "https://127.0.0.1:1", "--token", "t", "--patience", "0s"];
    run(command(&status).env("HOPWIRE_CA", "tls/ca.pem\r")).expect_text("cannot connect");
}

#[test]
fn every_test_of_a_program_is_run_wherever_and_however_it_was_saved() {
    let parent = tempfile::tempdir().unwrap();
    run(hopwire(["new", "pantry"]).current_dir(&parent)).expect_code(0);
    let dir = parent.path().join("pantry");
    for file in ["package.json", "index.ts", "tests/jar.test"] {
        save_as_windows_does(&dir.join(file));
    }
    run(hopwire(["test"]).arg(&dir)).expect_code(0);

    fs::create_dir_all(dir.join("tests/margin/calls")).unwrap();
    let failing = "test fails\n  get jar:none => sweets=1\n";
    for file in ["margin/calls/bad.test", "Bad.TEST", "saved.test.txt"] {
        fs::write(dir.join("tests").join(file), failing).unwrap();
    }
    fs::write(dir.join("tests/mac.test"), failing.replace('\n', "\r")).unwrap();
    run(hopwire(["test"]).arg(&dir))
        .expect_code(1)
        .expect_text("3 failed")
        .expect_text("margin/calls/bad.test:2")
        .expect_text("saved.test.txt is not run");
}
