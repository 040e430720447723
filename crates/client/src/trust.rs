//! Whose word a client takes that a node is what it says.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::Error;

/// Left to itself, rustls asks the socket for 4 KiB at a time.
const READ_BYTES: usize = 16 << 10;

/// The authorities that `https` nodes are checked against. The default trusts none.
#[derive(Clone, Default)]
pub struct Trust(Option<Arc<AuthorityFile>>);

struct AuthorityFile {
    path: PathBuf,
    /// The last contents that held a certificate, and what was made of them.
    known: Mutex<(Vec<u8>, TlsConnector)>,
}

impl AuthorityFile {
    /// A file that is missing or has no certificate may be in the midst of being replaced, and a pipe can
    /// be read only once. In those cases the authorities stay as they were.
    fn connector(&self) -> TlsConnector {
        let mut known = self.known.lock().unwrap_or_else(PoisonError::into_inner);
        if self.path.is_file()
            && let Ok(pem) = std::fs::read(&self.path)
            && pem != known.0
            && let Some(connector) = connector_for(&pem)
        {
            *known = (pem, connector);
        }
        known.1.clone()
    }
}

impl Trust {
    /// Trusts the certificates in a PEM file, if one is given: usually the cluster's `ca.pem`. The file is
    /// read again for each new connection, so a change of authority needs no restart.
    pub fn load(path: Option<&Path>) -> Result<Self, Error> {
        let Some(path) = path else { return Ok(Self::default()) };
        let unusable = |reason: String| Error::InvalidAuthority { path: path.into(), reason };
        let pem = std::fs::read(path).map_err(|error| unusable(error.to_string()))?;
        let connector =
            connector_for(&pem).ok_or_else(|| unusable("it holds no certificate".into()))?;
        let path = std::path::absolute(path).map_err(|error| unusable(error.to_string()))?;
        Ok(Self(Some(Arc::new(AuthorityFile { path, known: Mutex::new((pem, connector)) }))))
    }

    pub(crate) async fn secure<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        host: &str,
        socket: S,
    ) -> Result<TlsStream<BufReader<S>>, String> {
        let file = self.0.as_ref().ok_or("https needs the cluster's ca.pem (--ca)")?;
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
        let name = name.map_err(|error| error.to_string())?;
        let socket = BufReader::with_capacity(READ_BYTES, socket);
        file.connector().connect(name, socket).await.map_err(explain)
    }
}

/// `None` if `pem` holds no certificate.
fn connector_for(pem: &[u8]) -> Option<TlsConnector> {
    let pem = pem.strip_prefix("\u{feff}".as_bytes()).unwrap_or(pem);
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem).flatten());
    if roots.is_empty() {
        return None;
    }
    let builder = ClientConfig::builder_with_provider(provider().into());
    let builder = builder.with_protocol_versions(&[&TLS13]).expect("ring has TLS 1.3");
    let mut config = builder.with_root_certificates(roots).with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Some(Arc::new(config).into())
}

fn explain(error: std::io::Error) -> String {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::AlertReceived(rustls::AlertDescription::ProtocolVersion)) => {
            "it does not speak TLS 1.3; in nginx, set `ssl_protocols TLSv1.3`".into()
        }
        _ => error.to_string(),
    }
}

/// The key exchanges that nodes take. Offering another first would cost a round trip.
#[expect(
    deprecated,
    reason = "ring has no post-quantum exchange, but is small and builds anywhere"
)]
fn provider() -> CryptoProvider {
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    CryptoProvider { kx_groups, ..ring::default_provider() }
}
