//! What finishing an upgrade waits for.

use hopwire_protocol::Build;

use super::scripted::{self, Script};
use super::*;
use hopwire_machine::{PROTOCOL, Protocols};

const NEXT: u32 = PROTOCOL + 1;

/// Every node speaks the next protocol and has saved `requires`, but the last is as given.
fn survey(requires: u32, last: Option<(u32, u32)>) -> Answer {
    let count = example().nodes.len();
    let builds = std::iter::repeat_n((NEXT, requires), count - 1).chain(last);
    let status = |(node, (newest, requires))| Status {
        build: Build {
            speaks: Protocols { oldest: PROTOCOL, newest },
            requires,
            ..Build::default()
        },
        ..status_without_replicas(NodeId(node))
    };
    Answer::Survey((0..).zip(builds).map(status).collect())
}

/// Returns the status, the message, and the commands that were given. The last survey is repeated.
async fn finish(surveys: &[Answer]) -> (u16, String, Vec<Command>) {
    let (api, Script { mut requests, .. }) = scripted::start();
    let headers = HeaderMap::from_iter([(http::header::AUTHORIZATION, TOKEN.1.parse().unwrap())]);
    let body = Body::from(json!({ "protocol": NEXT }).to_string());
    let mut finishing = std::pin::pin!(crate::api::operator::upgrading::finish(
        axum::extract::State(api),
        headers,
        body
    ));
    let mut surveys = surveys.iter().chain(surveys.last().into_iter().cycle());
    let mut commands = Vec::new();
    loop {
        let (request, pending) = tokio::select! {
            Some(asked) = requests.recv() => asked,
            reply = &mut finishing => return match reply {
                Ok(response) => (response.status().as_u16(), String::new(), commands),
                Err(problem) => (problem.status().as_u16(), problem.message().into(), commands),
            },
        };
        if let Asked::Command(command, _) = &request {
            commands.push(command.clone());
        }
        pending.answer(match request {
            Asked::Survey => surveys.next().unwrap().clone(),
            _ => Answer::Directory(Ok(())),
        });
    }
}

#[tokio::test]
async fn an_upgrade_is_not_finished_while_a_node_is_old_or_silent() {
    let name = example().nodes.pop().unwrap().name;
    for (last, why) in [(Some((PROTOCOL, PROTOCOL)), "speaks"), (None, "is silent")] {
        let (status, message, commands) = finish(&[survey(PROTOCOL, last)]).await;
        assert_eq!((status, commands.len()), (409, 0));
        assert!(message.contains(&format!(": {name}, which {why}")), "{message}");
    }
}

#[tokio::test]
async fn a_protocol_is_used_once_every_node_has_saved_that_it_is_required() {
    let (unsaved, saved) = (Some((NEXT, PROTOCOL)), Some((NEXT, NEXT)));
    let (status, _, commands) =
        finish(&[survey(PROTOCOL, unsaved), survey(NEXT, unsaved), survey(NEXT, saved)]).await;
    assert_eq!(status, 200);
    assert!(matches!(commands[..], [Command::RequireProtocol(NEXT), Command::UseProtocol(NEXT)]));
}

#[tokio::test]
async fn a_node_that_goes_back_during_the_finish_keeps_the_new_protocol_from_being_used() {
    let (shown, gone_back) = (Some((NEXT, PROTOCOL)), Some((PROTOCOL, PROTOCOL)));
    let (status, _, commands) = finish(&[survey(PROTOCOL, shown), survey(NEXT, gone_back)]).await;
    assert_eq!(status, 504);
    assert!(matches!(commands[..], [Command::RequireProtocol(NEXT)]));
}

/// Gives the status, and whether the directory was asked to deploy it.
async fn deploy(protocol: u32, module: &'static [u8]) -> (u16, bool) {
    let mut node = holdings::Node::new();
    let catalog = Catalog::new(example().placement().into()).founded_at(protocol);
    *node.script.catalog.lock() = catalog.into();
    let request = Request::post("/v1/programs").header(TOKEN.0, TOKEN.1).header(SEEN.0, SEEN.1);
    let service = TowerToHyperService::new(routes::router(node.api.clone()));
    let call = tokio::spawn(service.call(request.body(Body::from(module)).unwrap()));
    let mut was_asked = false;
    while !call.is_finished() {
        let Some((asked, reply)) = node.asked().await else { continue };
        was_asked |= matches!(asked, Asked::Replace { .. });
        reply.answer(Answer::Directory(Ok(())));
    }
    (call.await.unwrap().unwrap().status().as_u16(), was_asked)
}

#[tokio::test(start_paused = true)]
async fn a_module_that_the_old_build_cannot_run_waits_for_the_finish() {
    const OLD: &[u8] = include_bytes!("../../../../vm/tests/frozen/frozen.wasm");
    const NEW: &[u8] = include_bytes!("../../../../vm/tests/frozen/frozen-2.wasm");
    const CONSERVING: &[u8] = include_bytes!("../../../../../programs/tallyhall/tallyhall.wasm");
    assert_eq!([deploy(26, NEW).await, deploy(26, CONSERVING).await], [(409, false); 2]);
    assert!(deploy(26, OLD).await.1 && deploy(27, NEW).await.1);
}

#[tokio::test(start_paused = true)]
async fn so_does_a_module_for_the_third_javascript_engine() {
    const THIRD: &[u8] = include_bytes!("../../../../vm/tests/frozen/frozen-3.wasm");
    let protocol = hopwire_directory::since::THIRD_ENGINE;
    assert_eq!(deploy(protocol - 1, THIRD).await, (409, false));
    assert!(deploy(protocol, THIRD).await.1);
}
