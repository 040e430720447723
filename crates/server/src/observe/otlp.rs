//! Sends traces to an OpenTelemetry collector, as OTLP's JSON over HTTP.
//!
//! Traces can be done without. If the collector is slow or away they are counted and dropped, and
//! no transaction waits for it.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response, Uri, header};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::Trace;
use super::spans::Span;
use crate::metrics::Metrics;
use hopwire_machine::config::ClusterId;

const QUEUE_TRACES: usize = 1024;
/// A batch is rendered on a thread that serves sockets, so it is kept short.
const BATCH_TRACES: usize = 16;
const BATCH_DELAY: Duration = Duration::from_millis(500);
const POST_TIMEOUT: Duration = Duration::from_secs(5);
const REPLY_BYTES_MAX: usize = 64 << 10;

const KIND_INTERNAL: u8 = 1;
const KIND_SERVER: u8 = 2;
const STATUS_UNSET: u8 = 0;
const STATUS_ERROR: u8 = 2;

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// A collector's base URL, to which `/v1/traces` is added unless it is there.
#[derive(Clone, Debug)]
pub struct OtlpEndpoint {
    /// `host:port`.
    address: String,
    path: String,
}

impl FromStr for OtlpEndpoint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let uri = text.parse::<Uri>().ok().filter(|uri| uri.scheme_str() == Some("http"));
        let endpoint = uri.and_then(|uri| {
            let address = format!("{}:{}", uri.host()?, uri.port_u16().unwrap_or(80));
            let base = uri.path().trim_end_matches('/').trim_end_matches("/v1/traces");
            Some(Self { address, path: format!("{base}/v1/traces") })
        });
        endpoint.ok_or("write it as http://HOST:4318; for TLS, run a collector beside the node")
    }
}

pub fn start(
    endpoint: OtlpEndpoint,
    cluster: ClusterId,
    metrics: Arc<Metrics>,
) -> mpsc::Sender<Arc<Trace>> {
    let (queue, mut queued) = mpsc::channel(QUEUE_TRACES);
    tokio::spawn(async move {
        let (mut batch, mut was_failing) = (Vec::new(), false);
        while queued.recv_many(&mut batch, BATCH_TRACES).await > 0 {
            let posted = endpoint.post(request(&batch, cluster), POST_TIMEOUT).await;
            match (&posted, was_failing) {
                (Err(error), false) => warn!(%error, endpoint.address, "dropping traces"),
                (Ok(()), true) => info!("exporting traces again"),
                _ => {}
            }
            was_failing = posted.is_err();
            let counter =
                if was_failing { &metrics.traces_dropped } else { &metrics.traces_exported };
            counter.inc_by(batch.len() as u64);
            if batch.len() < BATCH_TRACES {
                sleep(BATCH_DELAY).await;
            }
            batch.clear();
        }
    });
    queue
}

impl OtlpEndpoint {
    /// A collector that is busy or cannot be reached, as while it restarts, is tried again for `patience`.
    async fn post(&self, body: Value, patience: Duration) -> Result<(), Failure> {
        let body = Bytes::from(body.to_string());
        let mut last_failure = Failure::from("the collector did not answer in time");
        let tries = async {
            loop {
                let mut pause = BATCH_DELAY;
                last_failure = match self.post_once(body.clone()).await {
                    Ok(reply) if reply.status().is_success() => {
                        return check_all_taken(reply.body());
                    }
                    Ok(reply) => {
                        let failure = format!("the collector answered {}", reply.status()).into();
                        if !matches!(reply.status().as_u16(), 429 | 502..=504) {
                            return Err(failure);
                        }
                        let seconds = reply.headers().get(header::RETRY_AFTER);
                        let seconds = seconds.and_then(|it| it.to_str().ok()?.parse().ok());
                        pause = pause.max(Duration::from_secs(seconds.unwrap_or(0)));
                        failure
                    }
                    Err(failure) if failure.is::<LengthLimitError>() => return Err(failure),
                    Err(failure) => failure,
                };
                sleep(pause).await;
            }
        };
        timeout(patience, tries).await.unwrap_or(Err(last_failure))
    }

    async fn post_once(&self, body: Bytes) -> Result<Response<Bytes>, Failure> {
        let socket = TcpStream::connect(&self.address).await?;
        let (mut sender, connection) = http1::handshake(TokioIo::new(socket)).await?;
        let request = Request::post(&self.path)
            .header(header::HOST, &self.address)
            .header(header::CONTENT_TYPE, "application/json")
            .body(Full::new(body))?;
        // Dropping the sender with the response is what ends the connection.
        let reply = async move {
            let (head, body) = sender.send_request(request).await?.into_parts();
            let body = Limited::new(body, REPLY_BYTES_MAX).collect().await?;
            Ok(Response::from_parts(head, body.to_bytes()))
        };
        tokio::join!(reply, connection).0
    }
}

/// A collector does not say which spans it rejected, so their whole batch counts as dropped.
fn check_all_taken(reply: &[u8]) -> Result<(), Failure> {
    let reply: Value = serde_json::from_slice(reply).unwrap_or_default();
    let (partial, rejected) = (&reply["partialSuccess"], &reply["partialSuccess"]["rejectedSpans"]);
    if rejected.is_null() || rejected == 0 || rejected == "0" {
        return Ok(());
    }
    Err(format!("the collector rejected spans: {partial}").into())
}

/// An `ExportTraceServiceRequest`, for traces of one gateway.
fn request(traces: &[Arc<Trace>], cluster: ClusterId) -> Value {
    let resource = attributes([
        ("service.name", Some("hopwire")),
        ("service.version", Some(env!("CARGO_PKG_VERSION"))),
        ("service.instance.id", traces.first().map(|trace| &*trace.gateway)),
        ("hopwire.cluster_id", Some(&cluster.to_string())),
    ]);
    let spans: Vec<Value> = traces.iter().flat_map(|trace| spans(trace)).collect();
    json!({"resourceSpans": [{
        "resource": {"attributes": resource},
        "scopeSpans": [{"scope": {"name": "hopwire"}, "spans": spans}],
    }]})
}

fn spans(trace: &Trace) -> Vec<Value> {
    let new_id = |_| hex::encode(rand::random::<[u8; 8]>());
    let ids: Vec<String> = trace.spans.iter().map(new_id).collect();
    let child = |(span, id): (&Span, &String)| {
        json!({
            "traceId": trace.trace_id,
            "spanId": id,
            "parentSpanId": span.parent.map_or(&trace.span_id, |parent| &ids[parent]),
            "name": span.name,
            "kind": KIND_INTERNAL,
            "startTimeUnixNano": unix_nanos(trace, span.start_us),
            "endTimeUnixNano": unix_nanos(trace, span.end_us),
            "attributes": attributes([("hopwire.object", span.object.as_deref())]),
            "status": status(span.failed),
        })
    };
    [root(trace)].into_iter().chain(trace.spans.iter().zip(&ids).map(child)).collect()
}

fn root(trace: &Trace) -> Value {
    let kind = trace.object.split(':').next().unwrap_or_default();
    json!({
        "traceId": trace.trace_id,
        "spanId": trace.span_id,
        "parentSpanId": trace.parent_span_id.as_deref().unwrap_or_default(),
        "name": format!("{kind}.{}", trace.message),
        "kind": KIND_SERVER,
        "startTimeUnixNano": unix_nanos(trace, 0),
        "endTimeUnixNano": unix_nanos(trace, trace.took_us),
        "attributes": attributes([
            ("hopwire.object", Some(&*trace.object)),
            ("hopwire.caller", Some(&trace.caller)),
            ("hopwire.key", Some(&trace.key)),
            ("hopwire.outcome", Some(&trace.outcome)),
            ("hopwire.history_id", trace.history_id.as_deref()),
        ]),
        // A refusal is the program working as it should.
        "status": status(trace.history_id.is_none()),
    })
}

fn status(failed: bool) -> Value {
    json!({"code": if failed { STATUS_ERROR } else { STATUS_UNSET }})
}

fn unix_nanos(trace: &Trace, offset_us: u64) -> String {
    ((trace.began_unix_us + offset_us) * 1000).to_string()
}

fn attributes<const COUNT: usize>(pairs: [(&str, Option<&str>); COUNT]) -> Vec<Value> {
    let attribute =
        |(key, text): (_, Option<_>)| Some(json!({"key": key, "value": {"stringValue": text?}}));
    pairs.into_iter().filter_map(attribute).collect()
}

#[cfg(test)]
mod tests {
    use http::StatusCode;
    use parking_lot::Mutex;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(90);

    #[tokio::test]
    async fn a_full_url_is_kept_a_busy_collector_is_tried_again_and_rejected_spans_are_a_failure() {
        let replies = Arc::new(Mutex::new(vec![
            (StatusCode::SERVICE_UNAVAILABLE, ""),
            (StatusCode::OK, r#"{"partialSuccess": {}}"#),
            (StatusCode::OK, r#"{"partialSuccess": {"rejectedSpans": "2"}}"#),
        ]));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/v1/traces", listener.local_addr().unwrap());
        let reply = axum::routing::post(async move || replies.lock().remove(0));
        tokio::spawn(
            axum::serve(listener, axum::Router::new().route("/v1/traces", reply)).into_future(),
        );
        let endpoint: OtlpEndpoint = url.parse().unwrap();
        endpoint.post(json!({}), PATIENCE).await.unwrap();
        let failure = endpoint.post(json!({}), PATIENCE).await.unwrap_err().to_string();
        assert!(failure.contains("rejected spans"), "{failure}");
    }

    #[tokio::test]
    async fn a_collector_that_refuses_or_drops_the_connection_is_tried_again() {
        // A port that is bound, and not yet listened on, refuses connections.
        let port = tokio::net::TcpSocket::new_v4().unwrap();
        port.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let endpoint: OtlpEndpoint =
            format!("http://{}", port.local_addr().unwrap()).parse().unwrap();
        let mut posting = std::pin::pin!(endpoint.post(json!({}), PATIENCE));
        assert!(timeout(BATCH_DELAY, &mut posting).await.is_err(), "it has given up");
        let listener = port.listen(8).unwrap();
        tokio::spawn(async move {
            drop(listener.accept().await);
            axum::serve(listener, axum::Router::new().fallback(async || "{}")).await
        });
        posting.await.unwrap();
    }
}
