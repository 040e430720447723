//! TLS 1.3, for clients and between nodes.
//!
//! A node has one key, and one certificate for it. Clients check the certificate: its authority,
//! its host and its expiry. Other nodes check the key itself, against the cluster's list. So the
//! authority cannot make a node, and no expiry or wall clock can part a running cluster.

mod authority;
mod expiry;
mod identity;
mod keys;
mod pinning;
mod sponsors;
#[cfg(any(test, feature = "testing"))]
mod test_authority;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind};
use std::sync::Arc;

use hopwire_model::NodeId;
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::version::TLS13;
use rustls::{ClientConfig, ConfigBuilder, ConfigSide, ServerConfig, WantsVerifier, WantsVersions};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

pub use self::authority::Authority;
pub use self::authority::certify_all;
pub use self::expiry::{authority_expires, authority_warning};
pub use self::identity::{Identity, Kept, key_in};
pub use self::keys::{KeyError, KeyFolder, PrivateKey, is_exposed};
use self::pinning::AnyKeyHolder;
pub use self::sponsors::Sponsors;
#[cfg(any(test, feature = "testing"))]
pub use self::test_authority::TestAuthority;
use crate::config::{ClusterConfig, ClusterId};

/// Left to itself, rustls asks the socket for 4 KiB at a time.
const READ_BYTES: usize = 16 << 10;

/// A node's certificate, and then any intermediate ones.
pub type Chain = Vec<CertificateDer<'static>>;

/// A connection, encrypted or not.
pub type Stream = Box<dyn Transport>;

pub trait Transport: AsyncRead + AsyncWrite + Unpin + Send {
    /// The other end has proved that it holds the key of the first, and nothing else about them.
    fn certificates(&self) -> &[CertificateDer<'static>] {
        &[]
    }

    fn socket(&self) -> &TcpStream;

    /// Takes the connection away from its runtime.
    fn detach(self: Box<Self>) -> io::Result<Detached>;
}

pub struct Detached {
    /// It does not block.
    pub socket: std::net::TcpStream,
    pub session: Option<rustls::Connection>,
    /// Read from the socket, but not yet given to the session.
    pub read_ahead: Vec<u8>,
}

/// One node's keys, ready for use.
#[derive(Clone)]
pub struct Tls {
    pub identity: Arc<Identity>,
    pub sponsors: Arc<Sponsors>,
    for_clients: TlsAcceptor,
    for_peers: TlsAcceptor,
    dialler: TlsConnector,
}

impl Tls {
    /// `None` if the cluster goes without. Keys that others would turn away are an error here.
    pub fn load(
        folder: &KeyFolder,
        config: &ClusterConfig,
        me: NodeId,
    ) -> Result<Option<Self>, KeyError> {
        if !config.uses_tls() {
            return Ok(None);
        }
        let identity = Arc::new(Identity::load(folder, config, me)?);
        let verifier = Arc::new(AnyKeyHolder(provider().signature_verification_algorithms));
        let server = || tls13(ServerConfig::builder_with_provider(provider()));
        let mut for_clients = server().with_no_client_auth().with_cert_resolver(identity.clone());
        for_clients.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let for_peers = server().with_client_cert_verifier(verifier.clone());
        let mut for_peers = for_peers.with_cert_resolver(identity.clone());
        // Diallers never resume.
        for_peers.send_tls13_tickets = 0;
        let mut dialler = tls13(ClientConfig::builder_with_provider(provider()))
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_client_cert_resolver(identity.clone());
        dialler.resumption = Resumption::disabled();
        Ok(Some(Self {
            identity,
            sponsors: folder.sponsors(config.name(me)).into(),
            for_clients: Arc::new(for_clients).into(),
            for_peers: Arc::new(for_peers).into(),
            dialler: Arc::new(dialler).into(),
        }))
    }

    /// With whether the client chose HTTP/2.
    pub async fn accept_client(&self, socket: TcpStream) -> io::Result<(Stream, bool)> {
        let stream = self.for_clients.accept(buffered(socket)).await?;
        let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        Ok((Box::new(TlsStream::from(stream)), is_http2))
    }

    /// The caller may be anyone. See [`Transport::certificates`] for who.
    pub async fn accept_peer(&self, socket: TcpStream) -> io::Result<Stream> {
        Ok(Box::new(TlsStream::from(self.for_peers.accept(buffered(socket)).await?)))
    }

    /// Anyone may answer. See [`Transport::certificates`] for who.
    pub async fn dial(&self, socket: TcpStream) -> io::Result<Stream> {
        let name = ServerName::IpAddress(socket.peer_addr()?.ip().into());
        let stream = self.dialler.connect(name, buffered(socket)).await;
        let explain = |cause| {
            let advice = "check its address, and that it uses TLS";
            io::Error::new(ErrorKind::PermissionDenied, format!("TLS failed ({cause}); {advice}"))
        };
        Ok(Box::new(TlsStream::from(stream.map_err(explain)?)))
    }
}

impl Transport for TcpStream {
    fn socket(&self) -> &TcpStream {
        self
    }

    fn detach(self: Box<Self>) -> io::Result<Detached> {
        Ok(Detached { socket: self.into_std()?, session: None, read_ahead: Vec::new() })
    }
}

impl Transport for TlsStream<BufReader<TcpStream>> {
    fn certificates(&self) -> &[CertificateDer<'static>] {
        self.get_ref().1.peer_certificates().unwrap_or_default()
    }

    fn socket(&self) -> &TcpStream {
        self.get_ref().0.get_ref()
    }

    fn detach(self: Box<Self>) -> io::Result<Detached> {
        let (reader, session) = match *self {
            Self::Client(stream) => {
                let (reader, session) = stream.into_inner();
                (reader, session.into())
            }
            Self::Server(stream) => {
                let (reader, session) = stream.into_inner();
                (reader, session.into())
            }
        };
        let read_ahead = reader.buffer().to_vec();
        Ok(Detached { socket: reader.into_inner().into_std()?, session: Some(session), read_ahead })
    }
}

/// The DNS name that a node's certificate must have. It is never looked up.
pub fn dns_name(node: &str, cluster: ClusterId) -> String {
    format!("{node}.{cluster}.hopwire.internal")
}

/// Left to itself, rustls would insist on P-384, even at the price of another round trip. In ring
/// that takes four times as long as all the rest of a handshake.
#[expect(
    deprecated,
    reason = "ring has no post-quantum exchange, but is small and builds anywhere"
)]
pub fn provider() -> Arc<CryptoProvider> {
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}

fn tls13<Side: ConfigSide>(
    builder: ConfigBuilder<Side, WantsVersions>,
) -> ConfigBuilder<Side, WantsVerifier> {
    builder.with_protocol_versions(&[&TLS13]).expect("ring has TLS 1.3")
}

fn buffered(socket: TcpStream) -> BufReader<TcpStream> {
    BufReader::with_capacity(READ_BYTES, socket)
}
