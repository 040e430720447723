//! The demo's address. It serves the same console as any node, and outlives them all.
//!
//! Reads are passed to a node with the browser's own token, so the node's rules decide. The routes
//! that do harm are here and nowhere else, and are for the founding operator alone.

use std::sync::Arc;

use anyhow::Result;
use axum::extract::{Path, Request, State};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::middleware::{Next, from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, put};
use axum::{Json, Router};
use hopwire_client::Method;
use hopwire_local::LocalError;
use hopwire_model::Digest;
use hopwire_server::{console, forbid_caching};
use serde_json::json;
use tokio::net::TcpListener;

use super::faults::Faults;

type Shared = State<Arc<Faults>>;

pub async fn serve(listener: TcpListener, faults: Arc<Faults>) -> Result<()> {
    let router = Router::new()
        .route("/demo", get(harm))
        .route("/demo/killed/{name}", put(kill).delete(restart))
        .route("/demo/cut/{region}", put(cut_off).delete(reconnect))
        .route_layer(from_fn_with_state(faults.clone(), admit_founder))
        .route("/", get(console::file))
        .route("/console/{file}", get(console::file))
        .route("/openapi.json", get(relay))
        .route("/metrics", get(relay))
        .route("/v1/{*rest}", get(relay))
        .layer(map_response(async |mut answer: Response| {
            forbid_caching(&mut answer);
            answer
        }));
    Ok(axum::serve(listener, router.with_state(faults)).await?)
}

async fn admit_founder(State(faults): Shared, request: Request, next: Next) -> Response {
    // Hashes are compared, so that the time taken says nothing of the token.
    if Digest::of(token(request.headers()).as_bytes()) == Digest::of(faults.token().as_bytes()) {
        return next.run(request).await;
    }
    problem(StatusCode::FORBIDDEN, "forbidden", "only the token that the demo printed may do this")
}

async fn harm(State(faults): Shared) -> Response {
    Json(faults.harm().clone()).into_response()
}

async fn kill(faults: Shared, Path(name): Path<String>) -> Response {
    let done = faults.kill(&name);
    after(done, faults).await
}

async fn restart(faults: Shared, Path(name): Path<String>) -> Response {
    let done = faults.restart(&name);
    after(done, faults).await
}

async fn cut_off(faults: Shared, Path(region): Path<String>) -> Response {
    if !faults.has_region(&region) {
        return problem(StatusCode::BAD_REQUEST, "invalid_parameter", "there is no such region");
    }
    faults.cut_off(Some(region));
    harm(faults).await
}

async fn reconnect(faults: Shared) -> Response {
    faults.cut_off(None);
    harm(faults).await
}

async fn after(done: Result<(), LocalError>, faults: Shared) -> Response {
    match done {
        Ok(()) => harm(faults).await,
        Err(error @ LocalError::UnknownNode(_)) => {
            problem(StatusCode::NOT_FOUND, "unknown_node", &error.to_string())
        }
        Err(error) => problem(StatusCode::SERVICE_UNAVAILABLE, "unreachable", &error.to_string()),
    }
}

async fn relay(State(faults): Shared, uri: Uri, headers: HeaderMap) -> Response {
    let path = uri.path_and_query().map_or("/", |path| path.as_str());
    for client in faults.survivors() {
        let Ok(client) = client.with_token(token(&headers)) else { break };
        if let Ok(answer) = client.request(Method::GET, path, None, "").await {
            let status = StatusCode::from_u16(answer.status).unwrap_or(StatusCode::BAD_GATEWAY);
            let is_text = uri.path() == "/metrics" && status.is_success();
            let content_type = if is_text { "text/plain" } else { "application/json" };
            return (status, [(header::CONTENT_TYPE, content_type)], answer.body).into_response();
        }
    }
    problem(StatusCode::SERVICE_UNAVAILABLE, "unreachable", "no node answers; restart some")
}

fn token(headers: &HeaderMap) -> &str {
    let header = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    header.and_then(|text| text.strip_prefix("Bearer ")).unwrap_or_default()
}

fn problem(status: StatusCode, code: &str, message: &str) -> Response {
    (status, Json(json!({"code": code, "message": message}))).into_response()
}
