//! What a halt waits for.

use tokio::time::Instant;

use super::scripted::{self, Script};
use super::*;

/// No node replies to a survey. Returns how many controllers are named as unsettled, and how soon.
async fn halt(timeout_ms: u32, is_opened_again: bool) -> (usize, Duration) {
    let (api, Script { mut requests, catalog, .. }) = scripted::start();
    if !is_opened_again {
        Arc::make_mut(&mut catalog.lock()).begin_era(Default::default());
    }
    tokio::spawn(async move {
        while let Some((request, pending)) = requests.recv().await {
            if let Asked::Survey = request {
                tokio::time::sleep(Duration::from_millis(500)).await;
                pending.answer(Answer::Survey(Vec::new()));
            } else {
                pending.answer(Answer::Directory(Ok(())));
            }
        }
    });
    let request = Request::builder()
        .header(http::header::AUTHORIZATION, TOKEN.1)
        .header("hopwire-seen", 0)
        .header("hopwire-timeout-ms", timeout_ms);
    let (head, body) = request.body(Body::from(r#"{"closed": true}"#)).unwrap().into_parts();
    let began = Instant::now();
    let reply = crate::api::operator::closing::set(axum::extract::State(api), head, body).await;
    let body = reply.ok().unwrap().into_body().collect().await.unwrap().to_bytes();
    let answer: Value = serde_json::from_slice(&body).unwrap();
    (answer["unsettled"].as_array().map_or(0, Vec::len), began.elapsed())
}

#[tokio::test(start_paused = true)]
async fn a_halt_names_the_silent_controllers_within_its_timeout() {
    let all = example().placement().controllers().count();
    for (timeout_ms, waits_ms) in [(200, 200), (1_200, 1_200), (30_000, 3_000)] {
        assert_eq!(halt(timeout_ms, false).await, (all, Duration::from_millis(waits_ms)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_halt_that_another_operator_has_undone_vouches_for_no_controller() {
    assert_eq!(halt(5_000, true).await.0, example().placement().controllers().count());
}
