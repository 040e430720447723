//! The API's description, gathered from its handlers.

use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa::{Modify, OpenApi};

use super::{Reply, catalog, cluster, ok, read, send};

#[derive(OpenApi)]
#[openapi(
    info(title = "Hopwire", description = "Send messages to objects, and read their histories."),
    paths(
        send::send, read::object, read::history, read::receipt, read::owner, read::now,
        catalog::programs, catalog::deploy, catalog::relocate,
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
            for operation in [&mut path.get, &mut path.post, &mut path.put].into_iter().flatten() {
                operation.responses.responses.insert("default".into(), problem.clone().into());
            }
        }
    }
}

pub async fn document() -> Reply {
    ok(&Description::openapi())
}
