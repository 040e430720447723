//! The API's description, gathered from its handlers.

mod for_generators;

use std::sync::LazyLock;

use axum::response::IntoResponse;
use http::header;
use utoipa::openapi::path::{Operation, Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{
    Content, Header, Object, ObjectBuilder, Ref, RefOr, Required, ResponseBuilder, Schema, Type,
};
use utoipa::{IntoParams, Modify, OpenApi};

use super::input::{DoubtAfter, Seen, SentAfter, Timeout};
use super::objects::{bulk, feed, query, read, scan, send, statement, watch};
use super::operator::{
    activity, backup, barred, catalog, changes, closing, cluster, draining, machines, nodes,
    placement, quotas, splitting, switches, tokens, upgrading,
};

#[derive(OpenApi)]
#[openapi(
    info(title = "Hopwire", description = "Send messages to objects, and read their histories."),
    paths(
        document, send::send, bulk::sends, bulk::receipts::receipts, query::query,
        read::object, read::history, statement::statement, read::receipt, read::owner, read::now, watch::watch,
        super::personal::put, super::personal::get, super::personal::erase,
        catalog::programs, catalog::deploy, catalog::roll_back, catalog::version,
        machines::invite, machines::join, machines::relocate, machines::replace, machines::revoke_machine,
        tokens::issue, tokens::list, tokens::expire, tokens::revoke,
        quotas::list, quotas::set_for_all, quotas::set_for_one,
        switches::list, switches::set, upgrading::finish,
        feed::feed, scan::kind, scan::page, placement::controllers,
        catalog::modules, catalog::module,
        backup::offer, backup::whole_catalog, backup::history, backup::note_cut,
        cluster::cluster, cluster::node, cluster::metrics, cluster::health, cluster::readiness,
        nodes::nodes, draining::drain, draining::keep, draining::look, splitting::split,
        cluster::allow_leap, cluster::cut, placement::placement, activity::activity,
        barred::barred, cluster::moves::order, closing::set, closing::eras, changes::page,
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
        for path in description.paths.paths.values_mut() {
            let operations = [&mut path.get, &mut path.post, &mut path.put, &mut path.delete];
            operations.into_iter().flatten().for_each(describe_problems);
        }
    }
}

fn describe_problems(operation: &mut Operation) {
    let problem = |description: &str| {
        let body = Content::new(Some(Ref::from_schema_name("Problem")));
        ResponseBuilder::new().description(description).content("application/json", body)
    };
    let responses = &mut operation.responses.responses;
    responses.insert("default".into(), problem("Not done; `outcome` and `code` say why").into());
    // Only a route that needs no token says anything of its own about security.
    if operation.security.is_none() {
        let scheme = described_header(Type::String, "`Bearer`");
        let unauthorized = problem("The token is missing, unknown, expired or revoked");
        responses.insert("401".into(), unauthorized.header("WWW-Authenticate", scheme).into());
    }
    for status in ["429", "503", "default"] {
        if let Some(RefOr::T(response)) = responses.get_mut(status) {
            let wait = described_header(Type::Integer, "With `aborted`: the seconds to wait");
            response.headers.insert("Retry-After".into(), wait.into());
        }
    }
}

fn described_header(sort: Type, description: &str) -> Header {
    let mut header = Header::new(Schema::Object(Object::with_type(sort)));
    header.description = Some(description.into());
    header
}

impl IntoParams for Timeout {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let parameter = ParameterBuilder::new()
            .name("Hopwire-Timeout-Ms")
            .parameter_in(ParameterIn::Header)
            .required(Required::False)
            .description(Some("How long the node may work: 5000 unless given, and 60000 at most"))
            .schema(Some(ObjectBuilder::new().schema_type(Type::Integer).minimum(Some(1))));
        vec![parameter.build()]
    }
}

/// This document.
#[utoipa::path(
    get, path = "/openapi.json", tag = "cluster", security(()),
    responses((status = 200, body = Object, description = "OpenAPI 3.1")),
)]
pub async fn document() -> impl IntoResponse {
    // Anyone may ask for it, so it is rendered once.
    static TEXT: LazyLock<String> = LazyLock::new(|| {
        let mut document = serde_json::to_value(Description::openapi()).expect("it is plain data");
        for_generators::adapt(&mut document);
        document.to_string()
    });
    ([(header::CONTENT_TYPE, "application/json")], TEXT.as_str())
}

impl IntoParams for SentAfter {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        number_header(
            "Hopwire-Sent-After",
            "The `Hopwire-Time` header of the latest answer from any node, or else 0, which is \
             answered `too_old` with the time. With it, a \
             key is remembered only for the retention, and a copy that a proxy holds for longer is \
             `too_old`. Without it, the key is remembered for good",
        )
    }
}

impl IntoParams for DoubtAfter {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        number_header(
            "Hopwire-Doubt-After",
            "For a resend: a `Hopwire-Time` from before the first try that may have been applied. \
             With it, no resend runs once that try's key may have been forgotten",
        )
    }
}

impl IntoParams for Seen {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let mut header = number_header(
            "Hopwire-Seen",
            "The `version` from `/v1/catalog`, the same for every try, so that a copy that \
             arrives late cannot undo a later change. Without it the answer is 428",
        );
        header[0].required = Required::True;
        header
    }
}

fn number_header(name: &str, description: &str) -> Vec<Parameter> {
    let parameter = ParameterBuilder::new()
        .name(name)
        .parameter_in(ParameterIn::Header)
        .required(Required::False)
        .description(Some(description))
        .schema(Some(ObjectBuilder::new().schema_type(Type::Integer).minimum(Some(0))));
    vec![parameter.build()]
}
