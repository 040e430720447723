//! The console's files, from `console/`. They hold no data, so they need no token: the console
//! asks the API for everything, with its user's.

use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use http::{StatusCode, header};

/// Nothing from elsewhere can be loaded or reached, so a token cannot leave for another host.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../../../console/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = files![
    "index.html",
    "console.css",
    "icon.svg",
    "api.js",
    "backups.js",
    "charts.js",
    "cluster.js",
    "contention.js",
    "dom.js",
    "history.js",
    "listing.js",
    "main.js",
    "money.js",
    "monitor.js",
    "moves.js",
    "nodes.js",
    "objects.js",
    "ranges.js",
    "rates.js",
    "tables.js",
    "timeline.js",
    "views.js",
];

/// Serves `/` and `/console/{file}`.
pub async fn file(request: Request) -> Response {
    let wanted = request.uri().path().strip_prefix("/console/").unwrap_or("index.html");
    let Some(&(name, text)) = FILES.iter().find(|(name, _)| *name == wanted) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let content_type = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (headers, text).into_response()
}
