//! TLS 1.3, for clients and between nodes.
//!
//! A node has one certificate. It names the node's host, which clients check, and its seat in its
//! cluster, which other nodes check in both directions. So a certificate from the same authority
//! for another seat, another cluster or anything else opens no door.

mod authority;
mod keys;
#[cfg(test)]
pub(crate) mod tests;

use std::io::{self, ErrorKind};
use std::sync::Arc;

use hopwire_model::NodeId;
use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, ConfigBuilder, ConfigSide, ServerConfig, WantsVerifier, WantsVersions};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

pub use self::authority::certify;
pub use self::keys::{KeyError, KeyFolder, is_exposed};
use crate::config::{ClusterConfig, ClusterId};

/// Left to itself, rustls asks the socket for 4 KiB at a time.
const READ_BYTES: usize = 16 << 10;

/// A connection, encrypted or not.
pub(crate) type Stream = Box<dyn Transport>;

pub(crate) trait Transport: AsyncRead + AsyncWrite + Unpin + Send {
    fn socket(&self) -> &TcpStream;

    /// Whether the other end may be `node`. Without TLS, nothing says that it is not.
    fn may_be(&self, _node: NodeId, _cluster: ClusterId) -> bool {
        true
    }
}

/// One node's keys, ready for use.
#[derive(Clone)]
pub struct Tls {
    cluster: ClusterId,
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
        let unfit = |cause| KeyError::Unfit { path: folder.certificate(me), cause };
        let (roots, chain, key) = (Arc::new(folder.roots()?), folder.chain(me)?, folder.key(me)?);
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider()).build();
        let verifier = verifier.expect("there is a root, and no list of revocations");
        verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()).map_err(unfit)?;
        check_seat(&chain[0], me, config.cluster_id).map_err(unfit)?;

        let server = || tls13(ServerConfig::builder_with_provider(provider()));
        let for_clients = server().with_no_client_auth();
        let mut for_clients =
            for_clients.with_single_cert(chain.clone(), key.clone_key()).map_err(unfit)?;
        for_clients.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let for_peers = server().with_client_cert_verifier(verifier);
        let mut for_peers =
            for_peers.with_single_cert(chain.clone(), key.clone_key()).map_err(unfit)?;
        // Diallers never resume.
        for_peers.send_tls13_tickets = 0;
        let dialler =
            tls13(ClientConfig::builder_with_provider(provider())).with_root_certificates(roots);
        let mut dialler = dialler.with_client_auth_cert(chain, key).map_err(unfit)?;
        dialler.resumption = Resumption::disabled();
        Ok(Some(Self {
            cluster: config.cluster_id,
            for_clients: Arc::new(for_clients).into(),
            for_peers: Arc::new(for_peers).into(),
            dialler: Arc::new(dialler).into(),
        }))
    }

    /// With whether the client chose HTTP/2.
    pub(crate) async fn accept_client(&self, socket: TcpStream) -> io::Result<(Stream, bool)> {
        let stream = self.for_clients.accept(buffered(socket)).await?;
        let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        Ok((Box::new(TlsStream::from(stream)), is_http2))
    }

    /// The caller has a certificate from the authority. Ask [`Transport::may_be`] for whose it is.
    pub(crate) async fn accept_peer(&self, socket: TcpStream) -> io::Result<Stream> {
        Ok(Box::new(TlsStream::from(self.for_peers.accept(buffered(socket)).await?)))
    }

    pub(crate) async fn dial(&self, node: NodeId, socket: TcpStream) -> io::Result<Stream> {
        let stream = self.dialler.connect(server_name(node, self.cluster), buffered(socket)).await;
        let explain = |cause| {
            let advice = "check its address, and that it has this cluster's keys";
            io::Error::new(ErrorKind::PermissionDenied, format!("TLS failed ({cause}); {advice}"))
        };
        Ok(Box::new(TlsStream::from(stream.map_err(explain)?)))
    }
}

impl Transport for TcpStream {
    fn socket(&self) -> &TcpStream {
        self
    }
}

impl Transport for TlsStream<BufReader<TcpStream>> {
    fn socket(&self) -> &TcpStream {
        self.get_ref().0.get_ref()
    }

    fn may_be(&self, node: NodeId, cluster: ClusterId) -> bool {
        let certificate = self.get_ref().1.peer_certificates().and_then(<[_]>::first);
        certificate.is_some_and(|certificate| check_seat(certificate, node, cluster).is_ok())
    }
}

/// The DNS name that a node's certificate must have. It is never looked up.
pub fn seat_name(node: NodeId, cluster: ClusterId) -> String {
    format!("{node}.{cluster}.hopwire.internal")
}

fn server_name(node: NodeId, cluster: ClusterId) -> ServerName<'static> {
    seat_name(node, cluster).try_into().expect("seats and cluster ids are valid labels")
}

fn check_seat(
    certificate: &CertificateDer<'_>,
    node: NodeId,
    cluster: ClusterId,
) -> Result<(), rustls::Error> {
    verify_server_name(&ParsedCertificate::try_from(certificate)?, &server_name(node, cluster))
}

/// Left to itself, rustls would insist on P-384, even at the price of another round trip. In ring
/// that takes four times as long as all the rest of a handshake.
#[expect(
    deprecated,
    reason = "ring has no post-quantum exchange, but is small and builds anywhere"
)]
fn provider() -> Arc<CryptoProvider> {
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
