//! Names a scripted answer as a node would.

use axum::http::HeaderMap;

/// Every send in these tests is to `a:b`. A body that has an `id` of its own is left as it is.
pub fn named(body: &str, request: &HeaderMap) -> String {
    match (request.get("idempotency-key"), body.strip_prefix('{')) {
        (Some(key), Some(members)) if !members.contains(r#""id""#) => {
            format!(r#"{{"id":"a:b","key":"{}",{members}"#, key.to_str().unwrap())
        }
        _ => body.into(),
    }
}
