//! A stranger at either port of a cluster that uses TLS.
//!
//! All but the first message of a handshake is encrypted, so raw bytes get no further than that. To
//! reach the rest, the target speaks TLS itself, and the input is its certificate or what it says.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use hopwire_machine::tls::dns_name;
use hopwire_model::NodeId;
use rustls::crypto::ring;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SigningKey, SingleCertAndKey};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::Target;
use crate::cluster::Cluster;
use crate::sockets::{NODE, PATIENCE, PEER, frame, hello, http2_request};

/// By the first byte of the input.
const RAW_TO_PEER_PORT: u8 = 0;
const RAW_TO_HTTP_PORT: u8 = 1;
const AS_CERTIFICATE: u8 = 2;
const INSIDE_AS_PEER: u8 = 3;
const INSIDE_AS_CLIENT: u8 = 4;

pub struct Tls {
    cluster: Cluster,
    roots: Arc<RootCertStore>,
    peers_certificate: CertificateDer<'static>,
    peers_key: Arc<dyn SigningKey>,
    /// The key of no certificate that the target presents.
    wrong_key: Arc<dyn SigningKey>,
}

impl Tls {
    pub fn new() -> Self {
        let cluster = Cluster::start_with_tls();
        let certificate = |path| CertificateDer::from_pem_file(path).unwrap();
        let key = |node| {
            let key =
                PrivateKeyDer::from_pem_file(cluster.keys.node_key(cluster.config.name(node)))
                    .unwrap();
            ring::sign::any_supported_type(&key).unwrap()
        };
        let mut roots = RootCertStore::empty();
        roots.add(certificate(cluster.keys.authority())).unwrap();
        let tls = Self {
            roots: roots.into(),
            peers_certificate: certificate(cluster.keys.certificate(cluster.config.name(PEER))),
            peers_key: key(PEER),
            wrong_key: key(NodeId(0)),
            cluster,
        };
        let is_answered = (0..600).any(|_| {
            std::thread::sleep(PATIENCE);
            !tls.greet(&tls.peers_certificate, &tls.peers_key).is_empty()
        });
        assert!(is_answered, "a true peer is not let in, so turning others away proves nothing");
        tls
    }

    fn client(&self, certificate: &[u8], key: &Arc<dyn SigningKey>) -> ClientConnection {
        let identity = CertifiedKey::new(vec![certificate.to_vec().into()], key.clone());
        #[expect(deprecated, reason = "it is what the nodes use")]
        let provider = Arc::new(ring::default_provider());
        let config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(self.roots.clone())
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(identity)));
        let name = dns_name(self.cluster.config.name(NODE), self.cluster.config.cluster_id)
            .try_into()
            .unwrap();
        ClientConnection::new(config.into(), name).unwrap()
    }

    fn greet(&self, certificate: &[u8], key: &Arc<dyn SigningKey>) -> Vec<u8> {
        let hello = frame(&hello(&self.cluster.config));
        self.say_inside(self.peer_port(), self.client(certificate, key), &hello)
    }

    /// Returns what the node says inside TLS.
    fn say_inside(&self, port: (String, u16), client: ClientConnection, bytes: &[u8]) -> Vec<u8> {
        let mut reply = Vec::new();
        let _ = TcpStream::connect(port).and_then(|socket| {
            socket.set_nodelay(true)?;
            socket.set_read_timeout(Some(Duration::from_secs(10)))?;
            let mut stream = StreamOwned::new(client, socket);
            stream.write_all(bytes)?;
            stream.flush()?;
            stream.sock.shutdown(Shutdown::Write)?;
            stream.read_to_end(&mut reply)
        });
        self.cluster.assert_running();
        reply
    }

    fn peer_port(&self) -> (String, u16) {
        self.cluster.config.address(NODE).peer_socket().unwrap()
    }

    fn http_port(&self) -> (String, u16) {
        self.cluster.config.address(NODE).http_socket().unwrap()
    }
}

impl Target for Tls {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        let mut opening = Vec::new();
        self.client(&self.peers_certificate, &self.peers_key).write_tls(&mut opening).unwrap();
        let seeds = [
            (RAW_TO_PEER_PORT, opening.clone()),
            (RAW_TO_HTTP_PORT, opening),
            (AS_CERTIFICATE, self.peers_certificate.to_vec()),
            (INSIDE_AS_PEER, frame(&hello(&self.cluster.config))),
            (INSIDE_AS_CLIENT, b"GET /readyz HTTP/1.1\r\n\r\n".into()),
            (INSIDE_AS_CLIENT, http2_request("/v1/now")),
        ];
        seeds.into_iter().map(|(choice, bytes)| [vec![choice], bytes].concat()).collect()
    }

    fn feed(&mut self, input: &[u8]) {
        let [choice, bytes @ ..] = input else { return };
        let client = || self.client(&self.peers_certificate, &self.peers_key);
        match choice % (INSIDE_AS_CLIENT + 1) {
            RAW_TO_PEER_PORT => drop(self.cluster.exchange(self.peer_port(), bytes, PATIENCE)),
            RAW_TO_HTTP_PORT => drop(self.cluster.exchange(self.http_port(), bytes, PATIENCE)),
            AS_CERTIFICATE => assert_eq!(self.greet(bytes, &self.wrong_key), b"", "it got in"),
            INSIDE_AS_PEER => drop(self.say_inside(self.peer_port(), client(), bytes)),
            _ => drop(self.say_inside(self.http_port(), client(), bytes)),
        }
    }
}
