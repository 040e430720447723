//! One node, and the single HTTP/2 connection that carries every request to it, other than watches.
//! A proxy that lacks HTTP/2 gets a connection for each open request.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use http::header::{HOST, RETRY_AFTER};
use http::uri::{Authority, Scheme};
use http::{HeaderMap, Request, Uri};
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::client::conn::TrySendError;
use hyper::client::conn::http2::{Builder, Connection, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::io::InspectReader;

use crate::arrivals::Arrivals;
use crate::carriers::Carriers;
use crate::client::IDEMPOTENCY_KEY;
use crate::gather::{Gathering, OPEN_MAX};
use crate::health::Health;
use crate::http1::{self, Fallback};
use crate::unhurried::Unhurried;
use crate::{Error, Resolver, Response, Trust};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A body is given the time that it takes on so slow a link. Pings notice a dead node sooner.
const UPLOAD_BYTES_PER_SECOND: u64 = 16 << 10;
/// The most that HTTP/2 allows. Each answer has a window of its own, and streams that nobody is
/// reading must not use up the connection's.
const WINDOW_BYTES: u32 = i32::MAX as u32;
/// A node makes a system call for each frame of an answer, on the thread that also serves payments.
const FRAME_BYTES: u32 = 256 << 10;
/// The least that HTTP/2 advises a peer to allow.
const STREAMS_AT_FIRST: usize = 100;

pub type Sender = SendRequest<Full<Bytes>>;
/// It must be polled for as long as its connection is in use.
pub type Driver = Connection<TokioIo<Box<dyn Transport>>, Full<Bytes>, TokioExecutor>;
type Sent = Result<http::Response<Incoming>, TrySendError<Request<Full<Bytes>>>>;

pub trait Transport: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Transport for T {}

pub(crate) struct Endpoint {
    pub url: String,
    pub scheme: Scheme,
    authority: Authority,
    pub trust: Trust,
    sender: Mutex<Option<Sender>>,
    fallback: Arc<Fallback>,
    pub arrivals: Arrivals,
    resolver: Resolver,
    health: Mutex<Health>,
    pub gathering: Mutex<Gathering>,
    /// For open sends.
    pub places: Semaphore,
    pub carriers: tokio::sync::Mutex<Carriers>,
    /// Held while connecting. It keeps the last failure, and when that was.
    dialing: tokio::sync::Mutex<Option<(Instant, Error)>>,
}

impl Endpoint {
    pub fn new(url: &str) -> Result<Self, Error> {
        let invalid = || Error::InvalidUrl(url.to_owned());
        let uri: Uri = url.parse().map_err(|_| invalid())?;
        let scheme = uri.scheme().filter(|scheme| [Scheme::HTTP, Scheme::HTTPS].contains(scheme));
        let parts = scheme.zip(uri.authority()).filter(|_| uri.path() == "/");
        let (scheme, authority) = parts.ok_or_else(invalid)?;
        Ok(Self::unconnected(scheme.clone(), authority.clone(), Trust::default()))
    }

    pub fn trusting(&self, trust: &Trust) -> Self {
        Self::unconnected(self.scheme.clone(), self.authority.clone(), trust.clone())
    }

    fn unconnected(scheme: Scheme, authority: Authority, trust: Trust) -> Self {
        let (url, (sender, health, gathering, dialing)) =
            (format!("{scheme}://{authority}"), Default::default());
        let places = Semaphore::new(OPEN_MAX);
        let (fallback, arrivals, resolver, carriers) = Default::default();
        Self {
            url,
            scheme,
            authority,
            trust,
            sender,
            fallback,
            arrivals,
            resolver,
            health,
            gathering,
            places,
            carriers,
            dialing,
        }
    }

    pub fn uri(&self, path: &str) -> Result<Uri, Error> {
        Uri::builder()
            .scheme(self.scheme.clone())
            .authority(self.authority.clone())
            .path_and_query(path)
            .build()
            .map_err(|_| Error::InvalidText("path"))
    }

    pub fn health(&self) -> MutexGuard<'_, Health> {
        lock(&self.health)
    }

    pub async fn exchange(
        &self,
        request: Request<Full<Bytes>>,
        wait: Duration,
        silence: Duration,
    ) -> Result<Response, Error> {
        let read = |head, body| self.read_whole(head, body);
        let result = match request.headers().contains_key(IDEMPOTENCY_KEY) {
            true => self.converse(request, wait, silence, read).await,
            false => Box::pin(self.download(request, wait, silence)).await,
        };
        self.note(result.as_ref());
        result
    }

    /// Judges the node's health by how a request has ended.
    pub fn note(&self, result: Result<&Response, &Error>) {
        match result {
            Ok(response) if response.blames_the_node() => self.health().handle_failure(),
            Ok(_) => self.health().handle_success(),
            Err(_) => self.health().handle_silence(),
        }
    }

    /// `read` is given the answer's head, and its body as that comes.
    pub async fn converse<T, F: Future<Output = Result<T, Error>>>(
        &self,
        request: Request<Full<Bytes>>,
        wait: Duration,
        silence: Duration,
        read: impl FnOnce(Response, Incoming) -> F,
    ) -> Result<T, Error> {
        self.converse_on(self.sender(silence).await?, request, wait, silence, read).await
    }

    /// With no `sender`, the request goes by HTTP/1.1.
    pub async fn converse_on<T, F: Future<Output = Result<T, Error>>>(
        &self,
        sender: Option<Sender>,
        request: Request<Full<Bytes>>,
        wait: Duration,
        silence: Duration,
        read: impl FnOnce(Response, Incoming) -> F,
    ) -> Result<T, Error> {
        let wait = with_upload(wait, &request);
        let answer = async {
            let (head, body) = self.transmit(sender, request, silence).await?;
            read(head, body).await
        };
        timeout(wait, answer)
            .await
            .unwrap_or_else(|_| Err(self.no_answer(format_args!("waited {wait:?}"))))
    }

    /// A read's answer may be of any size, so `wait` limits each silence and not the whole.
    async fn download(
        &self,
        request: Request<Full<Bytes>>,
        wait: Duration,
        silence: Duration,
    ) -> Result<Response, Error> {
        let late = || self.no_answer(format_args!("waited {wait:?}"));
        let at_first = with_upload(wait, &request);
        let answer = self.transmit(self.sender(silence).await?, request, silence);
        let (head, mut body) =
            self.arrivals.wait_for(answer, at_first).await.ok_or_else(late)??;
        let (_download, mut pieces) = (self.arrivals.begin_download(), Vec::new());
        while let Some(frame) = self.arrivals.wait_for(body.frame(), wait).await.ok_or_else(late)? {
            pieces.extend(frame.map_err(|error| self.no_answer(error))?.into_data().ok());
        }
        Ok(Response { body: pieces.concat().into(), ..head })
    }

    /// `None` if the request has to go by HTTP/1.1.
    async fn sender(&self, silence: Duration) -> Result<Option<Sender>, Error> {
        Ok(match self.open_sender() {
            _ if self.needs_http1() => None,
            Some(sender) => Some(sender),
            // Boxed, so that the future of every request does not carry room for a handshake.
            None => Some(Box::pin(self.dial(silence)).await?),
        })
    }

    pub fn needs_http1(&self) -> bool {
        self.fallback.is_needed()
    }

    pub async fn read_whole(&self, head: Response, body: Incoming) -> Result<Response, Error> {
        let body = body.collect().await.map_err(|error| self.no_answer(error))?;
        Ok(Response { body: body.to_bytes(), ..head })
    }

    async fn transmit(
        &self,
        sender: Option<Sender>,
        mut request: Request<Full<Bytes>>,
        silence: Duration,
    ) -> Result<(Response, Incoming), Error> {
        if let Some(mut sender) = sender {
            let is_untried = || !self.fallback.has_heard_http2();
            let copy = is_untried().then(|| Box::new(request.clone()));
            let sent = sender.try_send_request(request).await;
            match copy.filter(|_| self.fallback.is_needed() && is_untried()) {
                Some(copy) => request = *copy,
                None => return self.receive(sent),
            }
        }
        Box::pin(self.transmit_by_http1(request, silence)).await
    }

    async fn transmit_by_http1(
        &self,
        mut request: Request<Full<Bytes>>,
        silence: Duration,
    ) -> Result<(Response, Incoming), Error> {
        let host = self.authority.as_str().parse().map_err(|_| Error::InvalidText("host"))?;
        request.headers_mut().insert(HOST, host);
        *request.uri_mut() =
            request.uri().path_and_query().cloned().map(Uri::from).unwrap_or_default();
        let mut sender = match self.fallback.take_idle() {
            Some(sender) => sender,
            None => self.speak_http1(silence).await?,
        };
        let sent = sender.try_send_request(request).await;
        self.fallback.keep(sender);
        self.receive(sent)
    }

    fn receive(&self, sent: Sent) -> Result<(Response, Incoming), Error> {
        let response = sent.map_err(|mut failure| match failure.take_message() {
            Some(_never_sent) => self.unreachable(failure.error()),
            None => self.no_answer(failure.error()),
        })?;
        let status = response.status().as_u16();
        let retry_after = retry_after(response.headers());
        let share = response.headers().get("hopwire-share");
        self.health().handle_share(share.and_then(|it| it.to_str().ok()?.parse().ok()));
        let time = response.headers().get("hopwire-time");
        let time = time.and_then(|time| time.to_str().ok()?.parse().ok());
        Ok((Response { status, body: Bytes::new(), retry_after, time }, response.into_body()))
    }

    /// Requests that queue behind one attempt to connect share its result, good or bad.
    async fn dial(&self, silence: Duration) -> Result<Sender, Error> {
        let queued = Instant::now();
        let mut last_failure = self.dialing.lock().await;
        if let Some(sender) = self.open_sender() {
            return Ok(sender);
        }
        if let Some((_, error)) = last_failure.as_ref().filter(|(failed, _)| *failed > queued) {
            return Err(error.clone());
        }
        let result = self.speak_http2(silence).await;
        *lock(&self.sender) = result.as_ref().ok().cloned();
        *last_failure = result.as_ref().err().map(|error| (Instant::now(), error.clone()));
        result
    }

    async fn connect(
        &self,
        arrivals: &Arrivals,
        silence: Duration,
    ) -> Result<Box<dyn Transport>, Error> {
        let deadline = Instant::now() + CONNECT_TIMEOUT.min(silence);
        let (host, is_secure) = (self.authority.host(), self.scheme == Scheme::HTTPS);
        let port = self.authority.port_u16().unwrap_or(if is_secure { 443 } else { 80 });
        let addresses = timeout_at(deadline, self.resolver.resolve(&format!("{host}:{port}")))
            .await
            .map_err(|_| self.unreachable("the lookup of its name is slow"))?
            .map_err(|error| self.unreachable(error))?;
        let opening = async {
            let socket =
                TcpStream::connect(&*addresses).await.map_err(|error| error.to_string())?;
            socket.set_nodelay(true).map_err(|error| error.to_string())?;
            // Below TLS, which hands over only whole records.
            let arrivals = arrivals.clone();
            let socket = InspectReader::new(socket, move |bytes| arrivals.note(bytes.len()));
            Ok::<Box<dyn Transport>, String>(match is_secure {
                true => Box::new(self.trust.secure(host, socket).await?),
                false => Box::new(socket),
            })
        };
        let opened =
            timeout_at(deadline, opening).await.unwrap_or_else(|_| Err("timed out".into()));
        opened.map_err(|reason| self.unreachable(reason))
    }

    async fn speak_http1(&self, silence: Duration) -> Result<http1::Sender, Error> {
        let stream = TokioIo::new(self.connect(&self.arrivals, silence).await?);
        let shaken = hyper::client::conn::http1::handshake(stream).await;
        let (sender, connection) = shaken.map_err(|error| self.unreachable(error))?;
        tokio::spawn(connection);
        Ok(sender)
    }

    async fn speak_http2(&self, silence: Duration) -> Result<Sender, Error> {
        let (sender, driver) = self.shake_hands(&self.arrivals, STREAMS_AT_FIRST, silence).await?;
        tokio::spawn(driver);
        Ok(sender)
    }

    /// Opens an HTTP/2 connection, which takes `streams_at_first` until the peer has given its limit.
    pub async fn shake_hands(
        &self,
        arrivals: &Arrivals,
        streams_at_first: usize,
        silence: Duration,
    ) -> Result<(Sender, Driver), Error> {
        let stream = self.fallback.sniff(self.connect(arrivals, silence).await?);
        let stream = InspectReader::new(stream, arrivals.follow_frames());
        let stream: Box<dyn Transport> = Box::new(Unhurried::new(stream));
        Builder::new(TokioExecutor::new())
            .initial_max_send_streams(streams_at_first)
            .timer(arrivals.clone())
            // A machine that loses power closes nothing, so silence has to be noticed.
            .keep_alive_interval(silence / 4)
            .keep_alive_timeout(silence - silence / 4)
            .initial_connection_window_size(WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES)
            .handshake(TokioIo::new(stream))
            .await
            .map_err(|error| self.unreachable(error))
    }

    fn open_sender(&self) -> Option<Sender> {
        lock(&self.sender).as_ref().filter(|sender| !sender.is_closed()).cloned()
    }

    pub fn unreachable(&self, reason: impl ToString) -> Error {
        Error::Unreachable { url: self.url.clone(), reason: reason.to_string() }
    }

    pub fn no_answer(&self, reason: impl ToString) -> Error {
        Error::NoAnswer { url: self.url.clone(), reason: reason.to_string() }
    }
}

fn with_upload(wait: Duration, request: &Request<Full<Bytes>>) -> Duration {
    let bytes = request.body().size_hint().lower();
    wait.saturating_add(Duration::from_secs(bytes / UPLOAD_BYTES_PER_SECOND))
}

fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let seconds: u32 = headers.get(RETRY_AFTER)?.to_str().ok()?.parse().ok()?;
    Some(Duration::from_secs(seconds.into()))
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
