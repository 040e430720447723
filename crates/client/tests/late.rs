//! What the client gives a node, so that a request which arrives late can be told from a new one.

mod naming;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use hopwire_client::{Client, Outcome};
use serde_json::json;
use tokio::net::TcpListener;

const COMMITTED: (u16, &str) = (
    200,
    r#"{"outcome":"committed","history_id":"00000000000000000000000000000000","result":1,"hops":1,"attempts":1}"#,
);
const UNKNOWN: (u16, &str) = (504, r#"{"outcome":"unknown","code":"undecided"}"#);
const TOO_OLD: (u16, &str) = (429, r#"{"outcome":"aborted","code":"too_old"}"#);

const DAY_MS: usize = 86_400_000;

/// Gives the answers in turn, then repeats the last. Each tells its own number as the time.
/// Returns what each request had for `header`.
async fn serve(
    header: &'static str,
    script: &'static [(u16, &'static str)],
) -> (Client, Arc<Mutex<Vec<String>>>) {
    serve_telling(|number| number, header, script).await
}

async fn serve_telling(
    time: fn(usize) -> usize,
    header: &'static str,
    script: &'static [(u16, &'static str)],
) -> (Client, Arc<Mutex<Vec<String>>>) {
    let values = Arc::new(Mutex::new(Vec::new()));
    let seen = values.clone();
    let app = axum::Router::new().fallback(async move |headers: HeaderMap, _body: String| {
        let mut values = seen.lock().unwrap();
        let (status, body) = script[values.len().min(script.len() - 1)];
        values.push(headers.get(header).map_or("", |value| value.to_str().unwrap()).to_owned());
        let told = [("hopwire-time", time(values.len()).to_string())];
        (StatusCode::from_u16(status).unwrap(), told, naming::named(body, &headers))
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, app).into_future());
    (Client::pinned_to([url], "token").unwrap(), values)
}

#[tokio::test]
async fn a_send_bears_the_time_last_told_and_is_dated_again_if_that_is_too_old() {
    let (client, dates) = serve("hopwire-sent-after", &[TOO_OLD, COMMITTED]).await;
    let client = client.with_patience(Duration::ZERO);
    for _ in 0..2 {
        assert!(client.send("a:b", "m", &json!({})).await.is_settled());
    }
    assert_eq!(*dates.lock().unwrap(), ["0", "1", "2"]);
}

#[tokio::test]
async fn too_old_does_not_outweigh_an_unknown() {
    let (client, _) = serve("hopwire-sent-after", &[UNKNOWN, TOO_OLD]).await;
    let client = client.with_patience(Duration::from_millis(200));
    assert!(matches!(client.send("a:b", "m", &json!({})).await, Outcome::Unknown(_)));
}

#[tokio::test]
async fn every_try_of_a_command_names_the_version_that_was_read_before_the_first() {
    let script = &[(200, r#"{"version":7}"#), UNKNOWN, (200, r#"{"to":"2031-05-17T12:00:00Z"}"#)];
    let (client, versions) = serve("hopwire-seen", script).await;
    client.allow_leap("2031-05-17T12:00:00Z").await.unwrap();
    assert_eq!(*versions.lock().unwrap(), ["", "7", "7"]);
}

/// A day passes with each answer, and the client's clock shows none of it.
#[tokio::test]
async fn no_time_that_is_told_later_makes_a_doubt_younger() {
    for script in [&[TOO_OLD, UNKNOWN, TOO_OLD, COMMITTED], &[UNKNOWN, TOO_OLD, UNKNOWN, COMMITTED]]
    {
        let (client, dates) =
            serve_telling(|day| day * DAY_MS, "hopwire-doubt-after", script).await;
        assert!(client.send("a:b", "m", &json!({})).await.is_settled());
        let day = |date: &String| Some((date.parse::<usize>().ok()? + DAY_MS / 2) / DAY_MS);
        let days: Vec<_> = dates.lock().unwrap().iter().map(day).collect();
        assert_eq!(days, [None, (script[0] == UNKNOWN).then_some(1), Some(1), Some(1)]);
    }
}

/// Its first try is lost, on day 0, and two days pass that its clock does not show. No node runs a
/// try with the date 0, so the doubt need only cover the third.
#[tokio::test]
async fn a_client_that_was_never_told_the_time_dates_its_doubt_though_its_clock_stood_still() {
    let time = |number| if number == 1 { 0 } else { number * DAY_MS };
    let dates = async |header| {
        let script = &[UNKNOWN, TOO_OLD, UNKNOWN, COMMITTED];
        let (client, dates) = serve_telling(time, header, script).await;
        assert!(client.send("a:b", "m", &json!({})).await.is_settled());
        Vec::from_iter(dates.lock().unwrap().iter().map(|date| date.parse::<usize>().ok()))
    };
    assert_eq!(dates("hopwire-sent-after").await, [0, 0, 2 * DAY_MS, 3 * DAY_MS].map(Some));
    assert!(dates("hopwire-doubt-after").await[3].unwrap() <= 2 * DAY_MS);
}

/// Cluster time stands still while the client is idle, and then a day passes with each answer.
#[tokio::test]
async fn the_time_that_a_client_was_idle_is_no_part_of_the_date_of_a_doubt() {
    let script = &[COMMITTED, UNKNOWN, COMMITTED];
    let (client, dates) = serve_telling(|day| day * DAY_MS, "hopwire-doubt-after", script).await;
    for _ in 0..2 {
        assert!(client.send("a:b", "m", &json!({})).await.is_settled());
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(*dates.lock().unwrap(), ["", "", &DAY_MS.to_string()]);
}

#[tokio::test]
async fn a_client_that_keeps_its_keys_dates_no_try() {
    for header in ["hopwire-sent-after", "hopwire-doubt-after"] {
        let (client, dates) = serve(header, &[UNKNOWN, TOO_OLD, COMMITTED]).await;
        assert!(client.keeping_keys().send("a:b", "m", &json!({})).await.is_settled());
        assert_eq!(*dates.lock().unwrap(), [""; 3]);
    }
}

#[tokio::test]
async fn it_does_not_spend_its_patience_on_a_key_that_is_used_up() {
    let (client, dates) = serve("hopwire-sent-after", &[TOO_OLD]).await;
    let outcome = client.keeping_keys().send("a:b", "m", &json!({})).await;
    assert!(matches!(outcome, Outcome::Aborted(problem) if problem.code == "too_old"));
    assert_eq!(dates.lock().unwrap().len(), 2);
}
