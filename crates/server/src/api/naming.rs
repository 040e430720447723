//! Every answer about an object names it as `id`, and an answer about a send also has its `key`. A
//! client can then tell when it has been handed the answer to another request.
//!
//! A handler names its own success. A [`Problem`] can arise before any handler, and is named here.

use std::borrow::Cow;

use axum::response::Response;
use http::request::Parts;
use http::{HeaderValue, Method, Uri};
use percent_encoding::percent_decode_str;

use super::input;
use super::problem::Problem;
use super::render;

/// What a request was addressed to. It is taken apart only if the request fails.
pub struct Addressed {
    uri: Uri,
    key: Option<HeaderValue>,
}

impl Addressed {
    pub fn of(head: &Parts) -> Self {
        let key = head.headers.get(input::KEY_HEADER).filter(|_| head.method == Method::POST);
        Self { uri: head.uri.clone(), key: key.cloned() }
    }

    pub fn name(&self, mut answer: Response) -> Response {
        if let Some(problem) = answer.extensions_mut().remove::<Problem>()
            && let Some(path) = self.uri.path().strip_prefix("/v1/objects/")
        {
            let (id, rest) = path.split_once('/').unwrap_or((path, ""));
            let key = match &self.key {
                Some(header) => Some(String::from_utf8_lossy(header.as_bytes())),
                None => rest.strip_prefix("requests/").map(decoded),
            };
            let key =
                key.as_deref().map(|key| key.trim_matches(hopwire_model::request_key::BLANKS));
            *answer.body_mut() = render(&problem.answering(&decoded(id), key)).into();
        }
        answer
    }
}

fn decoded(segment: &str) -> Cow<'_, str> {
    percent_decode_str(segment).decode_utf8_lossy()
}
