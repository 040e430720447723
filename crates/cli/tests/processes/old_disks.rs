//! Every disk of the directory goes back and every node restarts.

use std::fs;

use hopwire_local::Shape;
use hopwire_model::GroupId;
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::admission::{await_noted_landmark, lose_notes};
use crate::damage::erase;
use crate::harness::{TestCluster, copy_dir, eventually, packed, run};

#[tokio::test]
async fn the_directory_waits_for_the_sixth_node_and_then_stops_for_want_of_its_last_token() {
    let shape = Shape { nodes: Some(6), controllers: 1, ..Shape::default() };
    let cluster = TestCluster::start_shaped(shape).await;
    let (folder, map) = (cluster.folder(), cluster.folder().config().unwrap().unwrap().placement());
    let holds_it =
        |name: &String| map.replicas(GroupId::Directory).hosts(map.node_named(name).unwrap());
    let (directory, outsiders): (Vec<_>, Vec<_>) = cluster.names().into_iter().partition(holds_it);
    let copy = |label: &str, name: &str| folder.path().join(format!("{label}-{name}"));
    let swap = |keep_as: &str, start_on: &str| {
        cluster.kill_all();
        for name in &directory {
            copy_dir(&folder.data_dir(name), &copy(keep_as, name));
            erase(&folder.data_dir(name));
            copy_dir(&copy(start_on, name), &folder.data_dir(name));
            lose_notes(folder.path(), name);
            cluster.restart(name).unwrap();
        }
    };
    let until_status_says = async |text: &str| {
        let says_it =
            async || run(&mut cluster.hopwire(["status"])).stdout.contains(text).then_some(());
        eventually(text, says_it).await
    };
    let issue = async || cluster.client.issue_tokens("member", &["acme"], None).await.ok();

    swap("old", "old");
    cluster.restart(&outsiders[0]).unwrap();
    eventually("a token", issue).await;
    swap("real", "old");
    until_status_says(&format!("for want of {}: directory", outsiders[0])).await;
    until_status_says(&format!("--gone {}", outsiders[0])).await;
    cluster.restart(&outsiders[0]).unwrap();
    until_status_says("for want of a disk with all its commits: directory").await;
    swap("stopped", "real");
    cluster.restart(&outsiders[0]).unwrap();
    eventually("another token", issue).await;
}

/// The third node dies. The other two take a payment and a token, and their disks go back to its death.
#[tokio::test]
async fn the_notes_of_three_nodes_show_what_two_old_disks_have_lost() {
    let (cluster, aside) =
        (TestCluster::start_shaped(packed(1)).await, tempfile::tempdir().unwrap());
    let (folder, names) = (cluster.folder(), cluster.names());
    let two = &names[..2];
    let swap = |keep_as: &str, start_on: &str| {
        cluster.kill_all();
        for name in two {
            copy_dir(&folder.data_dir(name), &aside.path().join(keep_as).join(name));
            erase(&folder.data_dir(name));
            copy_dir(&aside.path().join(start_on).join(name), &folder.data_dir(name));
        }
        names.iter().for_each(|name| cluster.restart(name).unwrap());
    };
    let copy =
        |name: &String| copy_dir(&folder.data_dir(name), &aside.path().join("old").join(name));
    cluster.kill(&names[2]).unwrap();
    cluster.while_paused(two, async { two.iter().for_each(copy) }).await;
    let client = cluster.client_of(&names[0]);
    eventually("a token", async || client.issue_tokens("member", &["acme"], None).await.ok()).await;
    let account = cluster.open_account(0, "last", 7).await;
    await_noted_landmark(folder.path(), &names[0]).await;

    swap("real", "old");
    eventually("the loss to be told", async || {
        assert!(!client.is_ready().await, "it went on");
        let status = run(&mut cluster.hopwire(["status"])).stdout;
        status.contains("for want of a disk with all its commits: directory").then_some(())
    })
    .await;
    swap("stopped", "real");
    cluster.wait_ready().await.unwrap();
    assert_eq!(cluster.field(&account, "balance").await, 7);
}

/// To open a pipe that nobody reads blocks, as a file system that hangs does.
#[tokio::test]
async fn a_node_whose_notes_hang_says_so_and_still_saves_landmarks_on_its_disk() {
    let cluster = TestCluster::start_shaped(packed(1)).await;
    let (folder, name) = (cluster.folder(), &cluster.names()[0]);
    await_noted_landmark(folder.path(), name).await;
    let draft = folder.path().join(format!("cluster.notes/{name}.landmark.new"));
    eventually("a pipe", async || mkfifoat(CWD, &draft, Mode::RUSR | Mode::WUSR).ok()).await;

    // The first may have been noted before the pipe was there. The file's second page is a copy.
    let read = || fs::read(folder.data_dir(name).join("landmark")).unwrap()[..4096].to_vec();
    for _ in 0..2 {
        let last = read();
        eventually("a landmark on the disk", async || (read() != last).then_some(())).await;
    }
    let has_warned = async || cluster.log_of(name).contains("notes hangs").then_some(());
    eventually("a warning", has_warned).await;

    let _reader = fs::File::open(&draft).unwrap();
    fs::remove_file(&draft).unwrap();
    await_noted_landmark(folder.path(), name).await;
}
