//! The handle on a cluster, and the requests that it makes.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderName, HeaderValue, Method, Request};
use http_body_util::Full;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::backoff::Backoff;
use crate::dates::Dates;
use crate::discovery::{Endpoints, Following};
use crate::endpoint::Endpoint;
use crate::receipts::Restraint;
use crate::{Error, Problem, ResendBudget, Trust};

pub(crate) const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
const TIMEOUT_MS: HeaderName = HeaderName::from_static("hopwire-timeout-ms");
const SENT_AFTER: HeaderName = HeaderName::from_static("hopwire-sent-after");
const DOUBT_AFTER: HeaderName = HeaderName::from_static("hopwire-doubt-after");
const SEEN: HeaderName = HeaderName::from_static("hopwire-seen");
/// Time for a node's own `unknown` to arrive, before the client stops listening.
const GRACE: Duration = Duration::from_secs(1);
/// With no other node to turn to, hanging up on a busy one gains nothing.
const SILENCE_ALONE: Duration = Duration::from_secs(12);

/// A handle on a cluster. Clones are cheap and share one connection to each node. Watches
/// share others, as many as the node or a proxy makes them need.
///
/// A connection is opened on first use and is driven by the Tokio runtime that opened it. With
/// one runtime per thread, make one client per thread.
#[derive(Clone)]
pub struct Client {
    pub(crate) endpoints: Arc<Endpoints>,
    pub(crate) budget: Arc<ResendBudget>,
    pub(crate) restraint: Arc<Restraint>,
    pub(crate) dates: Arc<Dates>,
    /// For a resend, the date of the first try that may have been applied.
    pub(crate) doubt_after: Option<u64>,
    /// The version of the catalog that changes are made against, if it has been fixed.
    pub(crate) seen: Option<u64>,
    pub(crate) authorization: HeaderValue,
    pub(crate) timeout: Duration,
    timeout_header: HeaderValue,
    pub(crate) patience: Duration,
    /// `None` if it depends on whether there is another node to turn to.
    silence: Option<Duration>,
    pub(crate) gathers: bool,
    pub(crate) keeps_keys: bool,
    prefers_nearest: bool,
    pub(crate) following: Following,
    pub(crate) barred: Option<crate::Barred>,
}

/// An answer as HTTP carried it.
#[derive(Clone, Debug)]
pub struct Response {
    /// The HTTP status.
    pub status: u16,
    /// The whole body.
    pub body: Bytes,
    /// How long the node asks to be left alone.
    pub retry_after: Option<Duration>,
    /// A time that the cluster's had reached, in milliseconds.
    pub time: Option<u64>,
}

impl Client {
    /// The silence after which a client of several nodes turns to another. It leaves a resend time
    /// to settle within 2 s.
    pub const FAILOVER_SILENCE: Duration = Duration::from_millis(800);

    /// Talks to the nodes at `urls`, preferring the earlier ones. Any node accepts any request;
    /// the best is a near replica of the addressed object.
    ///
    /// If it is still in use after 5 s, and the cluster lists one of `urls` as a node's, it begins
    /// [following the nodes](Self::following_nodes). So a client behind a proxy stays there.
    pub fn new(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        token: impl AsRef<str>,
    ) -> Result<Self, Error> {
        Ok(Self { following: Following::UnlessProxied, ..Self::pinned_to(urls, token)? })
    }

    /// As [`new`](Self::new), but it talks to no other nodes than those at `urls`.
    pub fn pinned_to(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        token: impl AsRef<str>,
    ) -> Result<Self, Error> {
        Ok(Self {
            endpoints: Endpoints::new(urls)?,
            silence: None,
            budget: Arc::default(),
            restraint: Arc::default(),
            dates: Arc::default(),
            doubt_after: None,
            seen: None,
            authorization: authorization(token.as_ref())?,
            timeout: Duration::from_secs(5),
            timeout_header: HeaderValue::from_static("5000"),
            patience: Duration::from_secs(30),
            gathers: true,
            keeps_keys: false,
            prefers_nearest: false,
            following: Following::Never,
            barred: None,
        })
    }

    /// Measures the round trip to each node, in the background and twice a minute, and prefers the
    /// near ones. Among those, it still prefers the earlier.
    #[must_use]
    pub fn preferring_nearest(mut self) -> Self {
        self.prefers_nearest = true;
        self
    }

    /// Gives each send a request of its own. Otherwise, sends that are made at the same time share
    /// one `POST /v1/sends`, which costs both ends less. The same goes for reads of receipts.
    #[must_use]
    pub fn sending_singly(mut self) -> Self {
        self.gathers = false;
        self
    }

    /// Has the cluster remember the key of each send for good, and not only for its retention, by
    /// sending no date. Use it for keys that may be sent again days later. It is not the default,
    /// because each such key takes storage for ever. See `journal/bugs/file-sent-again-pays-twice.md`.
    #[must_use]
    pub fn keeping_keys(mut self) -> Self {
        self.keeps_keys = true;
        self
    }

    /// For a caller that keeps no more sends open than a [`Window`](crate::Window) allows. That
    /// bounds its load already, so each success pays for two resends after `overloaded`.
    #[must_use]
    pub fn paced_by_a_window(mut self) -> Self {
        self.budget = Arc::new(ResendBudget::for_a_window());
        self
    }

    /// Checks `https` nodes against `trust`, on connections of its own.
    #[must_use]
    pub fn with_trust(mut self, trust: &Trust) -> Self {
        self.endpoints = self.endpoints.trusting(trust);
        self
    }

    /// Speaks for another caller, over the same connections.
    pub fn with_token(mut self, token: &str) -> Result<Self, Error> {
        self.authorization = authorization(token)?;
        Ok(self)
    }

    /// The same caller, talking to other nodes of the cluster. It keeps to those, unless
    /// [`following_nodes`](Self::following_nodes) was called.
    pub fn with_nodes(
        &self,
        urls: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Self, Error> {
        let endpoints = Endpoints::new(urls)?;
        let following = match self.following {
            Following::Always => Following::Always,
            Following::UnlessProxied | Following::Never => Following::Never,
        };
        let client = Self { silence: None, endpoints, following, ..self.clone() };
        Ok(client.with_trust(self.endpoints.trust()))
    }

    /// How long a node may work on one request before it answers `unknown`. 5 s by default.
    #[must_use]
    pub fn with_timeout(mut self, timeout: Duration) -> Self {
        self.timeout = timeout;
        self.timeout_header = u64::try_from(timeout.as_millis()).unwrap_or(u64::MAX).into();
        self
    }

    /// How long sends and reads go on trying again. 30 s by default; zero means one try.
    #[must_use]
    pub fn with_patience(mut self, patience: Duration) -> Self {
        self.patience = patience;
        self
    }

    /// How long a node may answer nothing at all, not even a ping, before its open requests end as
    /// unknown. It holds for connections that are opened from now on. Raise it on links with round
    /// trips above 200 ms.
    #[must_use]
    pub fn with_silence(mut self, silence: Duration) -> Self {
        self.silence = Some(silence);
        self
    }

    /// False from when every node has fallen silent until one is ready again. Silent nodes are
    /// probed in the background, for as long as this is asked or requests are made.
    pub fn seems_up(&self) -> bool {
        self.send_probes();
        self.endpoints
            .current()
            .iter()
            .any(|it| !self.is_barred(&it.url) && !it.health().is_silent())
    }

    /// For a caller that chooses among clients of single nodes. While every node of this client has
    /// stepped aside, it is true at random, only as often as their `Hopwire-Share` headers ask.
    pub fn wants_another(&self) -> bool {
        self.endpoints.current().iter().any(|it| it.health().wants_another())
    }

    /// The cluster's time in milliseconds, as the latest answer told it, or 0. It makes no request.
    pub fn time_told(&self) -> u64 {
        self.dates.told()
    }

    /// Makes one request of any sort, with no second try. For routes that have no method here.
    pub async fn request(
        &self,
        method: Method,
        path: &str,
        key: Option<&str>,
        body: impl Into<Bytes>,
    ) -> Result<Response, Error> {
        // The date 0 would only ask for the time, and there is no second try.
        let key = key.map(|key| (key, (!self.keeps_keys).then(|| self.dates.told().max(1))));
        self.send_probes();
        let response = self.ask(&self.best_endpoint(), method, path, key, body.into()).await;
        response.inspect(|response| self.earn_by(response))
    }

    pub(crate) fn with_budget(&self, budget: &Arc<ResendBudget>) -> Self {
        Self { budget: budget.clone(), ..self.clone() }
    }

    pub(crate) fn earn_by(&self, response: &Response) {
        if !matches!(response.status, 429 | 500..) {
            self.budget.earn();
        }
    }

    /// How long it listens for an answer.
    pub(crate) fn wait(&self) -> Duration {
        self.timeout.saturating_add(GRACE)
    }

    pub(crate) fn silence(&self) -> Duration {
        let usual = if self.endpoints.is_alone() { SILENCE_ALONE } else { Self::FAILOVER_SILENCE };
        self.silence.unwrap_or(usual)
    }

    pub(crate) fn prefers_nearest(&self) -> bool {
        self.prefers_nearest || self.endpoints.is_following()
    }

    /// A key comes with the date of its send, unless the key is to be kept for good.
    pub(crate) async fn ask(
        &self,
        endpoint: &Endpoint,
        method: Method,
        path: &str,
        key: Option<(&str, Option<u64>)>,
        body: Bytes,
    ) -> Result<Response, Error> {
        let (key, date) = key.unzip();
        let mut request = self.compose(endpoint, method, path, date.flatten(), body)?;
        if let Some(key) = key {
            let mut key = HeaderValue::try_from(key).map_err(|_| Error::InvalidText("key"))?;
            // Keeps a value that never repeats out of HTTP/2's table of those that do.
            key.set_sensitive(true);
            request.headers_mut().insert(IDEMPOTENCY_KEY, key);
        }
        let response = endpoint.exchange(request, self.wait(), self.silence()).await?;
        self.hear_time_in(&response);
        Ok(response)
    }

    pub(crate) fn hear_time_in(&self, response: &Response) {
        if let Some(time) = response.time {
            self.dates.hear(time);
        }
    }

    pub(crate) fn compose(
        &self,
        endpoint: &Endpoint,
        method: Method,
        path: &str,
        date: Option<u64>,
        body: Bytes,
    ) -> Result<Request<Full<Bytes>>, Error> {
        self.check_is_not_barred(&endpoint.url)?;
        let content_type =
            if body.starts_with(b"\0asm") { "application/wasm" } else { "application/json" };
        let mut request = Request::new(Full::new(body));
        *request.method_mut() = method;
        *request.uri_mut() = endpoint.uri(path)?;
        let headers = request.headers_mut();
        headers.insert(AUTHORIZATION, self.authorization.clone());
        headers.insert(TIMEOUT_MS, self.timeout_header.clone());
        headers.insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
        if let Some(date) = date {
            let mut told = HeaderValue::from(date);
            told.set_sensitive(true);
            headers.insert(SENT_AFTER, told);
        }
        if let Some(date) = self.doubt_after {
            headers.insert(DOUBT_AFTER, date.into());
        }
        if let Some(seen) = self.seen {
            headers.insert(SEEN, seen.into());
        }
        Ok(request)
    }

    /// Makes a request that is safe to repeat, until some node gives a lasting answer. Once a try of
    /// a change may have been applied, every ending but a success leaves that in doubt.
    pub(crate) async fn request_patiently(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Response, Error> {
        let is_change = method != Method::GET;
        self.repeat(method, path, body, is_change).await
    }

    pub(crate) async fn repeat(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
        is_change: bool,
    ) -> Result<Response, Error> {
        self.repeat_try(is_change, || self.request(method.clone(), path, None, body.clone())).await
    }

    pub(crate) async fn repeat_try<F: Future<Output = Result<Response, Error>>>(
        &self,
        is_change: bool,
        mut try_once: impl FnMut() -> F,
    ) -> Result<Response, Error> {
        let (mut backoff, mut doubt) = (Backoff::new(self), None);
        loop {
            let result = try_once().await;
            if is_change {
                doubt = doubt_in(&result).or(doubt);
            }
            let may_pass = match &result {
                Ok(response) => matches!(response.status, 429 | 502..=504),
                Err(error) => matches!(error, Error::Unreachable { .. } | Error::NoAnswer { .. }),
            };
            if !may_pass {
                backoff.handle_admission();
            }
            let problem =
                result.as_ref().ok().filter(|_| may_pass).and_then(|it| it.problem().ok());
            // Only an operator can end that.
            let lasts = problem.as_ref().is_some_and(|problem| problem.code == "index_too_large");
            if !may_pass || lasts || !backoff.pause(problem.as_ref()).await {
                let is_success = result.as_ref().is_ok_and(|response| response.status < 300);
                return doubt.filter(|_| !is_success).map_or(result, Err);
            }
        }
    }

    pub(crate) async fn fetch(&self, path: &str) -> Result<Response, Error> {
        self.request_patiently(Method::GET, path, Bytes::new()).await
    }

    /// For large pages that are read side by side. A node writes only one at a time for each caller.
    pub(crate) async fn fetch_in_turn(&self, path: &str, turn: usize) -> Result<Response, Error> {
        let try_once = || async {
            self.send_probes();
            let endpoint = self.endpoint_in_turn(turn);
            let response = self.ask(&endpoint, Method::GET, path, None, Bytes::new()).await;
            response.inspect(|response| self.earn_by(response))
        };
        self.repeat_try(false, try_once).await
    }
}

/// Why a change may have been applied, though this is no success.
fn doubt_in(result: &Result<Response, Error>) -> Option<Error> {
    match result {
        Ok(Response { status: ..300, .. }) => None,
        Ok(response) => match (response.status, response.problem()) {
            (400..=499 | 503, Ok(_)) => None,
            (_, Ok(problem)) => Some(Error::Answered(Box::new(problem))),
            // Only a node's own word proves that nothing was applied.
            (status, Err(_)) => Some(Error::NoAnswer {
                url: "the cluster".into(),
                reason: format!("HTTP {status}, and not from a Hopwire node"),
            }),
        },
        Err(error) => matches!(error, Error::NoAnswer { .. }).then(|| error.clone()),
    }
}

/// A setting that comes from a file may have its byte order mark, or the end of its line.
pub(crate) fn trimmed(setting: &str) -> &str {
    setting.trim_start_matches('\u{feff}').trim()
}

fn authorization(token: &str) -> Result<HeaderValue, Error> {
    let value = HeaderValue::try_from(format!("Bearer {}", trimmed(token)));
    let mut value = value.map_err(|_| Error::InvalidText("token"))?;
    value.set_sensitive(true);
    Ok(value)
}

impl Response {
    /// Decodes the body, whatever the status.
    pub fn json<T: DeserializeOwned>(&self) -> Result<T, Error> {
        serde_json::from_slice(&self.body)
            .map_err(|error| Error::Malformed(format!("HTTP {}: {error}", self.status)))
    }

    /// This response if its status is a success, or else the node's explanation.
    pub fn success(self) -> Result<Self, Error> {
        match self.status {
            200..=299 => Ok(self),
            _ => Err(Error::Answered(Box::new(self.problem()?))),
        }
    }

    pub(crate) fn problem(&self) -> Result<Problem, Error> {
        /// A proxy's error may well have a `code`, but it has no `outcome` that suits its status.
        #[derive(Deserialize)]
        struct Body {
            outcome: String,
            #[serde(flatten)]
            problem: Problem,
        }
        let Body { outcome, problem } = self.json()?;
        let suits = match self.status {
            429 | 503 => outcome == "aborted",
            400..=499 => outcome == "rejected" || outcome == "refused",
            _ => true,
        };
        if !suits {
            return Err(Error::Malformed(format!("HTTP {}: the outcome {outcome:?}", self.status)));
        }
        Ok(Problem { status: Some(self.status), retry_after: self.retry_after, ..problem })
    }

    /// This response, unless it is a node's answer about another object or key.
    pub(crate) fn about(self, object: Option<&str>, key: Option<&str>) -> Result<Self, Error> {
        #[derive(Deserialize)]
        struct Names {
            id: Option<String>,
            key: Option<String>,
        }
        let key = key.map(|key| key.trim_matches([' ', '\t']));
        match self.json() {
            Ok(Names { id, key: named }) if (id.as_deref(), named.as_deref()) != (object, key) => {
                let status = self.status;
                Err(Error::Malformed(format!(
                    "HTTP {status} does not name this request's object and key"
                )))
            }
            // What is not such JSON will not pass for an answer either.
            _ => Ok(self),
        }
    }

    /// Whether another node might have done better. Contention is the same everywhere.
    pub(crate) fn blames_the_node(&self) -> bool {
        self.status >= 500 && !self.problem().is_ok_and(|problem| problem.code == "contended")
    }
}

/// Makes text safe as one segment of a path or one value in a query.
pub(crate) fn escaped(text: &str) -> impl Display {
    const UNSAFE: &AsciiSet =
        &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b':').remove(b'@');
    utf8_percent_encode(text, UNSAFE)
}
