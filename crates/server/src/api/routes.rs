//! Every route, and who may use it. The router is built from this table and nothing else, and a
//! route cannot be written down without its rule.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::handler::Handler;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, MethodRouter, on};
use http::Method;
use http::request::Parts;
use tracing::Instrument;

use super::access::{self, Authorized, Rule};
use super::input::InPath;
use super::naming::Addressed;
use super::objects::{bulk, feed, index, query, read, scan, send, watch};
use super::operator::{
    activity, backup, barred, catalog, closing, cluster, draining, machines, nodes, placement,
    quotas, splitting, switches, tokens, upgrading,
};
use super::problem::{Code, Limit, Problem};
use super::{Api, Reply, Shared, openapi, security_log};
use crate::console;

pub struct Route {
    #[cfg_attr(not(test), expect(dead_code))]
    pub method: Method,
    pub path: &'static str,
    guarded: MethodRouter<Arc<Api>>,
}

/// `api/tests/access.rs` says again who may use each of these, and fails on one that it lacks.
pub fn table(rehearsal: bool) -> Vec<Route> {
    use Rule::*;
    let mut routes = vec![
        route(Method::POST, "/v1/objects/{id}/{message}", Senders, send::send),
        route(Method::POST, "/v1/objects/{id}/history", Senders, send_to_reserved_name),
        route(Method::POST, "/v1/objects/{id}/owner", Senders, send_to_reserved_name),
        route(Method::POST, "/v1/sends", Senders, bulk::sends),
        route(Method::POST, "/v1/objects/{id}/queries/{name}", Callers, query::query),
        route(Method::GET, "/v1/objects/{id}", Callers, read::object),
        route(Method::GET, "/v1/objects/{id}/history", Callers, read::history),
        route(Method::GET, "/v1/objects/{id}/owner", Callers, read::owner),
        route(Method::GET, "/v1/objects/{id}/requests/{key}", Callers, read::receipt),
        route(Method::GET, "/v1/now", Callers, read::now),
        route(Method::GET, "/v1/programs", Callers, catalog::programs),
        route(Method::GET, "/v1/nodes", Callers, nodes::nodes),
        route(Method::GET, "/v1/kinds/{kind}/objects", Callers, index::objects),
        route(Method::GET, "/v1/watch", Callers, watch::watch),
        route(Method::GET, "/v1/feed", Auditors, feed::feed),
        route(Method::GET, "/v1/controllers", Auditors, placement::controllers),
        route(Method::GET, "/v1/scan", Auditors, scan::page),
        route(Method::GET, "/v1/modules", Auditors, catalog::modules),
        route(Method::GET, "/v1/modules/{hash}", Auditors, catalog::module),
        route(Method::GET, "/v1/eras", Auditors, closing::eras),
        route(Method::GET, "/v1/backup/history", Auditors, backup::history),
        route(Method::GET, "/v1/backup", Operators, backup::offer),
        route(Method::GET, "/v1/backup/catalog", Operators, backup::whole_catalog),
        route(Method::PUT, "/v1/backup/cut", Operators, backup::note_cut),
        route(Method::GET, "/v1/catalog", Operators, catalog::version),
        route(Method::POST, "/v1/programs", Operators, catalog::deploy),
        route(Method::POST, "/v1/modules/{hash}/rollback", Operators, catalog::roll_back),
        route(Method::PUT, "/v1/members/{name}", Diagnosis, machines::relocate),
        route(Method::PUT, "/v1/members/{name}/machine", Operators, machines::replace),
        route(Method::DELETE, "/v1/members/{name}/machine", Operators, machines::revoke_machine),
        route(Method::POST, "/v1/invitations", Operators, machines::invite),
        // It takes a join token, which is good for nothing else, and checks that itself.
        route(Method::POST, "/v1/join", Public, machines::join),
        route(Method::PUT, "/v1/nodes/{name}/drain", Operators, draining::drain),
        route(Method::GET, "/v1/nodes/{name}/drain", Operators, draining::look),
        route(Method::DELETE, "/v1/nodes/{name}/drain", Operators, draining::keep),
        route(Method::POST, "/v1/controllers/{controller}/split", Operators, splitting::split),
        route(Method::PUT, "/v1/time/leap", Operators, cluster::allow_leap),
        route(Method::PUT, "/v1/closed", Operators, closing::set),
        route(Method::PUT, "/v1/protocol", Operators, upgrading::finish),
        route(Method::GET, "/v1/tokens", Operators, tokens::list),
        route(Method::POST, "/v1/tokens", Operators, tokens::issue),
        route(Method::PUT, "/v1/tokens/{id}/expiry", Operators, tokens::expire),
        route(Method::DELETE, "/v1/tokens/{id}", Operators, tokens::revoke),
        route(Method::GET, "/v1/quotas", Operators, quotas::list),
        route(Method::PUT, "/v1/quotas", Operators, quotas::set_for_all),
        route(Method::PUT, "/v1/quotas/{member}", Operators, quotas::set_for_one),
        route(Method::GET, "/v1/switches", Operators, switches::list),
        route(Method::PUT, "/v1/switches/{name}", Operators, switches::set),
        route(Method::GET, "/v1/node", Diagnosis, cluster::node),
        route(Method::GET, "/v1/cluster", Diagnosis, cluster::cluster),
        route(Method::GET, "/v1/placement", Diagnosis, placement::placement),
        route(Method::GET, "/v1/activity", Diagnosis, activity::activity),
        route(Method::GET, "/metrics", Monitoring, cluster::metrics),
        route(Method::GET, "/healthz", Public, cluster::health),
        route(Method::GET, "/readyz", Public, cluster::readiness),
        route(Method::GET, "/barred", Public, barred::barred),
        route(Method::GET, "/openapi.json", Public, openapi::document),
        route(Method::GET, "/", Public, console::file),
        route(Method::GET, "/console/{file}", Public, console::file),
    ];
    if rehearsal {
        routes.push(route(Method::PUT, "/v1/rehearsal/cuts", Diagnosis, cluster::cut));
        routes.push(route(Method::PUT, "/v1/rehearsal/moves", Operators, cluster::moves::order));
    }
    routes
}

pub fn router(api: Arc<Api>) -> Router {
    let mut router = Router::new();
    for Route { path, guarded, .. } in table(api.config.rehearsal) {
        router = router.route(path, guarded);
    }
    router.fallback(unknown_route).method_not_allowed_fallback(unknown_route).with_state(api)
}

/// The handler runs only for those whom `rule` admits, and can extract them as [`Authorized`].
fn route<T: 'static>(
    method: Method,
    path: &'static str,
    rule: Rule,
    handler: impl Handler<T, Arc<Api>>,
) -> Route {
    let guard = move |State(api): Shared, request: Request| async move {
        let (mut parts, body) = request.into_parts();
        // One that nobody will read would pile up while the request waits.
        let body = Some(body).filter(|_| ![Method::GET, Method::HEAD].contains(&parts.method));
        let addressed = Addressed::of(&parts);
        let mut answer = match rule.enforce(&api, &mut parts).await {
            Ok(()) => {
                let is_command = rule == Rule::Diagnosis && !parts.method.is_safe();
                let span = (rule == Rule::Operators || is_command)
                    .then(|| security_log::span(&api, &parts));
                let reader = rule.reader(&parts);
                let request = Request::from_parts(parts, body.unwrap_or_default());
                let answer = handler.call(request, api.clone());
                let answer = match span {
                    // A task of its own, so that hanging up keeps no change out of the log.
                    Some(span) => {
                        tokio::spawn(answer.instrument(span)).await.unwrap_or_else(|_| stopping())
                    }
                    None => answer.await,
                };
                let refusal = reader.and_then(|token| access::check_again(&api, token).err());
                refusal.map_or(answer, Problem::into_response)
            }
            Err(problem) => problem.into_response(),
        };
        if let Some(limit) = answer.extensions().get::<Limit>() {
            api.count_met(*limit);
        }
        answer.headers_mut().insert("hopwire-time", api.node.said_time().millisecond().into());
        addressed.name(answer)
    };
    let filter = MethodFilter::try_from(method.clone()).expect("it is a standard method");
    Route { method, path, guarded: on(filter, guard) }
}

/// These paths are also read, so the route of messages does not match them.
async fn send_to_reserved_name(
    api: Shared,
    caller: Authorized,
    InPath(id): InPath<String>,
    request: Request,
) -> Reply {
    let message = request.uri().path().rsplit('/').next().unwrap_or_default().into();
    send::send(api, caller, InPath((id, message)), request).await
}

async fn unknown_route(head: Parts) -> Response {
    let problem =
        Code::UnknownRoute.because("no such method and path here; /openapi.json lists them");
    Addressed::of(&head).name(problem.into_response())
}

fn stopping() -> Response {
    Code::Undecided.because("this node is stopping; ask another").into_response()
}
