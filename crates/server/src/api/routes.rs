//! Every route, and who may use it. The router is built from this table and nothing else, and a
//! route cannot be written down without its rule and the scope that it needs.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::handler::Handler;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, MethodRouter, on};
use hopwire_model::Scope;
use http::Method;
use http::request::Parts;
use tracing::Instrument;

use super::access::{Authorized, Rule};
use super::input::InPath;
use super::naming::Addressed;
use super::objects::{bulk, feed, index, query, read, scan, send, statement, watch};
use super::operator::{
    activity, backup, barred, catalog, changes, closing, cluster, draining, machines, nodes,
    placement, quotas, splitting, switches, tokens, upgrading,
};
use super::problem::{Code, Limit, Problem};
use super::scopes::Needs;
use super::{Api, Reply, Shared, openapi, personal, security_log};
use crate::console;

const GET: Method = Method::GET;
const POST: Method = Method::POST;
const PUT: Method = Method::PUT;
const DELETE: Method = Method::DELETE;

const AUDIT: Needs = Needs::AnyOf(&[Scope::Audit]);
const BACKUP: Needs = Needs::AnyOf(&[Scope::Backup]);
const CHANGES: Needs = Needs::AnyOf(&[Scope::Changes]);
const DEPLOY: Needs = Needs::AnyOf(&[Scope::Deploy]);
/// A rollback looks through the earlier versions.
const MODULES: Needs = Needs::AnyOf(&[Scope::Audit, Scope::Deploy]);
const OPERATE: Needs = Needs::AnyOf(&[Scope::Operate]);
const PERSONAL: Needs = Needs::AnyOf(&[Scope::Personal]);
const STATUS: Needs = Needs::AnyOf(&[Scope::Status]);
const TOKENS: Needs = Needs::AnyOf(&[Scope::Tokens]);

pub struct Route {
    #[cfg_attr(not(test), expect(dead_code))]
    pub method: Method,
    pub path: &'static str,
    guarded: MethodRouter<Arc<Api>>,
}

/// `api/tests/access.rs` says again who may use each of these, and fails on one that it lacks.
pub fn table(rehearsal: bool) -> Vec<Route> {
    use Needs::*;
    use Rule::*;
    let mut routes = vec![
        route(POST, "/v1/objects/{id}/{message}", Senders, Sending, send::send),
        route(POST, "/v1/objects/{id}/history", Senders, Sending, send_to_reserved_name),
        route(POST, "/v1/objects/{id}/owner", Senders, Sending, send_to_reserved_name),
        route(POST, "/v1/sends", Senders, Sending, bulk::sends),
        route(POST, "/v1/objects/{id}/queries/{name}", Callers, ReadObject, query::query),
        route(GET, "/v1/objects/{id}", Callers, ReadObject, read::object),
        route(GET, "/v1/objects/{id}/history", Callers, ReadObject, read::history),
        route(GET, "/v1/objects/{id}/history/changes", Callers, ReadObject, statement::statement),
        route(GET, "/v1/objects/{id}/owner", Callers, ReadObject, read::owner),
        route(GET, "/v1/objects/{id}/requests/{key}", Callers, ReadObject, read::receipt),
        route(POST, "/v1/receipts", Callers, ReadingEach, bulk::receipts::receipts),
        route(GET, "/v1/now", Probes, Nothing, read::now),
        route(GET, "/v1/programs", Callers, Nothing, catalog::programs),
        route(GET, "/v1/nodes", Callers, Nothing, nodes::nodes),
        route(GET, "/v1/kinds/{kind}/objects", Callers, ListKind, index::objects),
        route(GET, "/v1/watch", Callers, ReadingKinds, watch::watch),
        route(PUT, "/v1/personal/{person}/{label}", Senders, PERSONAL, personal::put),
        route(GET, "/v1/personal/{person}/{label}/{hash}", Senders, PERSONAL, personal::get),
        route(DELETE, "/v1/personal/{person}", Senders, PERSONAL, personal::erase),
        route(GET, "/v1/feed", Auditors, AUDIT, feed::feed),
        route(GET, "/v1/controllers", Auditors, AUDIT, placement::controllers),
        route(GET, "/v1/scan", Auditors, AUDIT, scan::page),
        route(GET, "/v1/modules", Auditors, MODULES, catalog::modules),
        route(GET, "/v1/modules/{hash}", Auditors, MODULES, catalog::module),
        route(GET, "/v1/eras", Auditors, AUDIT, closing::eras),
        route(GET, "/v1/changes", Auditors, CHANGES, changes::page),
        route(GET, "/v1/backup/history", Auditors, AUDIT, backup::history),
        route(GET, "/v1/backup", Witnesses, BACKUP, backup::offer),
        route(GET, "/v1/backup/catalog", Operators, BACKUP, backup::whole_catalog),
        route(PUT, "/v1/backup/cut", Operators, BACKUP, backup::note_cut),
        route(GET, "/v1/catalog", Operators, Nothing, catalog::version),
        route(POST, "/v1/programs", Operators, DEPLOY, catalog::deploy),
        route(POST, "/v1/modules/{hash}/rollback", Operators, DEPLOY, catalog::roll_back),
        route(PUT, "/v1/members/{name}", Diagnosis, Unscoped, machines::relocate),
        route(PUT, "/v1/members/{name}/machine", Operators, Unscoped, machines::replace),
        route(DELETE, "/v1/members/{name}/machine", Operators, Unscoped, machines::revoke_machine),
        route(POST, "/v1/invitations", Operators, Unscoped, machines::invite),
        // It takes a join token, which is good for nothing else, and checks that itself.
        route(POST, "/v1/join", Public, Nothing, machines::join),
        route(PUT, "/v1/nodes/{name}/drain", Operators, OPERATE, draining::drain),
        route(GET, "/v1/nodes/{name}/drain", Operators, STATUS, draining::look),
        route(DELETE, "/v1/nodes/{name}/drain", Operators, OPERATE, draining::keep),
        route(POST, "/v1/controllers/{controller}/split", Operators, OPERATE, splitting::split),
        route(PUT, "/v1/time/leap", Operators, OPERATE, cluster::allow_leap),
        route(PUT, "/v1/closed", Operators, OPERATE, closing::set),
        route(PUT, "/v1/protocol", Operators, OPERATE, upgrading::finish),
        route(GET, "/v1/tokens", Issuers, TOKENS, tokens::list),
        route(POST, "/v1/tokens", Issuers, TOKENS, tokens::issue),
        route(PUT, "/v1/tokens/{id}/expiry", Operators, Unscoped, tokens::expire),
        route(DELETE, "/v1/tokens/{id}", Issuers, TOKENS, tokens::revoke),
        route(GET, "/v1/quotas", Operators, STATUS, quotas::list),
        route(PUT, "/v1/quotas", Operators, OPERATE, quotas::set_for_all),
        route(PUT, "/v1/quotas/{member}", Operators, OPERATE, quotas::set_for_one),
        route(GET, "/v1/switches", Operators, STATUS, switches::list),
        route(PUT, "/v1/switches/{name}", Operators, OPERATE, switches::set),
        route(GET, "/v1/node", Diagnosis, STATUS, cluster::node),
        route(GET, "/v1/cluster", Diagnosis, STATUS, cluster::cluster),
        route(GET, "/v1/placement", Diagnosis, STATUS, placement::placement),
        route(GET, "/v1/activity", Diagnosis, STATUS, activity::activity),
        route(GET, "/metrics", Monitoring, STATUS, cluster::metrics),
        route(GET, "/healthz", Public, Nothing, cluster::health),
        route(GET, "/readyz", Public, Nothing, cluster::readiness),
        route(GET, "/barred", Public, Nothing, barred::barred),
        route(GET, "/openapi.json", Public, Nothing, openapi::document),
        route(GET, "/", Public, Nothing, console::file),
        route(GET, "/console/{file}", Public, Nothing, console::file),
    ];
    if rehearsal {
        routes.push(route(PUT, "/v1/rehearsal/cuts", Diagnosis, OPERATE, cluster::cut));
        routes.push(route(PUT, "/v1/rehearsal/moves", Operators, OPERATE, cluster::moves::order));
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

/// The handler runs only for those whom `rule` admits and whose scopes, if they have any, meet its
/// `needs`. It can extract them as [`Authorized`].
fn route<T: 'static>(
    method: Method,
    path: &'static str,
    rule: Rule,
    needs: Needs,
    handler: impl Handler<T, Arc<Api>>,
) -> Route {
    let guard = move |State(api): Shared, request: Request| async move {
        let (mut parts, body) = request.into_parts();
        // One that nobody will read would pile up while the request waits.
        let body = Some(body).filter(|_| ![GET, Method::HEAD].contains(&parts.method));
        let addressed = Addressed::of(&parts);
        let mut answer = match rule.enforce(needs, &api, &mut parts).await {
            Ok(()) => {
                let is_command = rule == Rule::Diagnosis && !parts.method.is_safe();
                let span = (matches!(rule, Rule::Operators | Rule::Issuers) || is_command)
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
                let refusal = reader.and_then(|token| rule.check_again(&api, token).err());
                refusal.map_or(answer, Problem::into_response)
            }
            Err(problem) => problem.into_response(),
        };
        if let Some(limit) = answer.extensions().get::<Limit>() {
            api.count_met(*limit);
        }
        answer.headers_mut().insert("hopwire-time", api.node.said_time().millisecond().into());
        if let share @ ..hopwire_model::Service::WHOLE_SHARE = api.node.share() {
            answer.headers_mut().insert("hopwire-share", u16::from(share).into());
        }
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
