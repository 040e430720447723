//! The API's description, gathered from its handlers.

use std::sync::LazyLock;

use axum::response::IntoResponse;
use http::header;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa::{Modify, OpenApi};

use super::{catalog, cluster, feed, read, scan, send, tokens};

#[derive(OpenApi)]
#[openapi(
    info(title = "Hopwire", description = "Send messages to objects, and read their histories."),
    paths(
        send::send, read::object, read::history, read::receipt, read::owner, read::now,
        catalog::programs, catalog::deploy, catalog::relocate,
        tokens::issue, tokens::list, tokens::expire, tokens::revoke,
        feed::feed, scan::kind, scan::stretch, cluster::controllers,
        catalog::modules, catalog::module,
        cluster::cluster, cluster::node, cluster::metrics, cluster::health, cluster::readiness,
        cluster::cut,
    ),
    security(("token" = [])),
    modifiers(&TrueOfEveryRoute),
)]
struct Description;

struct TrueOfEveryRoute;

impl Modify for TrueOfEveryRoute {
    fn modify(&self, description: &mut utoipa::openapi::OpenApi) {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        description.components.get_or_insert_default().add_security_scheme("token", bearer);
        let problem = ResponseBuilder::new()
            .description("Rejected, aborted or unknown; `code` says why")
            .content("application/json", Content::new(Some(Ref::from_schema_name("Problem"))))
            .build();
        for path in description.paths.paths.values_mut() {
            let operations = [&mut path.get, &mut path.post, &mut path.put, &mut path.delete];
            for operation in operations.into_iter().flatten() {
                operation.responses.responses.insert("default".into(), problem.clone().into());
            }
        }
    }
}

/// Anyone may ask for it, so it is rendered once.
pub async fn document() -> impl IntoResponse {
    static TEXT: LazyLock<String> =
        LazyLock::new(|| Description::openapi().to_json().expect("it is plain data"));
    ([(header::CONTENT_TYPE, "application/json")], TEXT.as_str())
}
