//! What anyone who can reach a node's two ports may say to it.

use std::thread;
use std::time::Duration;

use hopwire_check::probe;
use hopwire_machine::config::ClusterConfig;
use hopwire_machine::{PROTOCOL, SPOKEN};
use hopwire_model::encoding::encode;
use hopwire_model::{HistoryId, NodeId, Time};

use crate::Target;
use crate::cluster::Cluster;

pub const NODE: NodeId = NodeId(1);
pub const PEER: NodeId = NodeId(2);
pub const PATIENCE: Duration = Duration::from_millis(10);
/// Stands for the operator's token, and is as long.
const TOKEN: &str = "TOKENTOKENTOKENTOKENTOKENTOKENTOKENTOKENTOKENTOK";

/// Raw bytes for the HTTP port. So that a mutation need not be three at once, `TOKEN`, `LENGTH`
/// and `UNIQUE` are filled in.
pub struct Http {
    cluster: Cluster,
    requests: u64,
}

impl Http {
    pub fn new() -> Self {
        let mut http = Self { cluster: Cluster::start(), requests: 0 };
        let open = request("POST /v1/objects/cell:a/open", br#"{"tag":1,"steps":[]}"#);
        for request in [request("POST /v1/programs", probe::MODULE), open] {
            let is_done = (0..600).any(|_| {
                thread::sleep(10 * PATIENCE);
                http.ask(&request, Duration::from_secs(30)).starts_with(b"HTTP/1.1 200")
            });
            assert!(is_done, "the cluster does not serve");
        }
        http
    }

    fn ask(&mut self, input: &[u8], patience: Duration) -> Vec<u8> {
        self.requests += 1;
        let body = find(input, "\r\n\r\n").map_or(0, |end| input.len() - end - 4);
        let mut bytes = input.to_vec();
        let (length, unique) = (body.to_string(), self.requests.to_string());
        for (word, text) in [(TOKEN, &self.cluster.token), ("LENGTH", &length), ("UNIQUE", &unique)]
        {
            if let Some(start) = find(&bytes, word) {
                bytes.splice(start..start + word.len(), text.bytes());
            }
        }
        let socket = self.cluster.config.address(NODE).http_socket().unwrap();
        self.cluster.exchange(socket, &bytes, patience)
    }
}

impl Target for Http {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        let cut = HistoryId::cut_at(Time(1));
        let run = format!(r#"{{"tag":2,"steps":["append cell:a","recall cell:a {cut}"]}}"#);
        let reads = [
            &format!("/v1/objects/cell:a?at={cut}"),
            "/v1/objects/cell:a/history?after=0&limit=5",
            "/v1/objects/cell%3Aa/owner",
            "/v1/objects/cell:a/requests/2",
            "/v1/now",
            "/v1/programs",
            "/v1/node",
            "/v1/cluster",
            "/v1/placement",
            "/metrics",
            "/readyz",
        ];
        let reads = reads.iter().map(|path| request(&format!("GET {path}"), b""));
        let others = [
            request("POST /v1/objects/cell:a/run", run.as_bytes()),
            request("POST /v1/objects/cell:b/open", br#"{"tag":3,"steps":["refuse"]}"#),
            request("POST /v1/programs", b"\0asm\x01\0\0\0"),
            request("PUT /v1/members/spare-1", br#"{"peer":"spare:1","url":"http://spare:2"}"#),
            b"POST / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n".into(),
            http2_request("/v1/objects/cell:a"),
        ];
        reads.chain(others).collect()
    }

    fn feed(&mut self, input: &[u8]) {
        // Moving a real member would send the nodes off to dial whatever the fuzzer made up.
        if self.cluster.config.nodes.iter().all(|node| find(input, &node.name).is_none()) {
            assert!(!self.ask(input, PATIENCE).starts_with(b"HTTP/1.1 500"));
        }
    }
}

fn find(bytes: &[u8], word: &str) -> Option<usize> {
    bytes.windows(word.len()).position(|window| window == word.as_bytes())
}

fn request(line: &str, body: &[u8]) -> Vec<u8> {
    let head = format!(
        "{line} HTTP/1.1\r\nauthorization: Bearer {TOKEN}\r\nidempotency-key: UNIQUE\r\n\
         hopwire-timeout-ms: 5000\r\nhopwire-seen: 0\r\ncontent-length: LENGTH\r\n\r\n"
    );
    [head.as_bytes(), body].concat()
}

/// The preface, empty settings, and one frame of uncompressed headers.
pub fn http2_request(path: &str) -> Vec<u8> {
    let bearer = format!("Bearer {TOKEN}");
    let fields =
        [(":method", "GET"), (":scheme", "http"), (":path", path), ("authorization", &bearer)];
    let literal = |(name, value)| [vec![0], encode::<str>(name), encode::<str>(value)].concat();
    let headers = fields.map(literal).concat();
    let settings = [0, 0, 0, 4, 0, 0, 0, 0, 0];
    let frame = [0, 0, headers.len() as u8, 1, 5, 0, 0, 0, 1];
    [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &settings, &frame, &headers].concat()
}

/// A stranger at the peer port. If the first byte is odd, the rest is put in a proper frame.
pub struct Handshake(Cluster);

impl Handshake {
    pub fn new() -> Self {
        Self(Cluster::start())
    }
}

impl Target for Handshake {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        let config = &self.0.config;
        let hello = hello(config);
        // A refusal takes a few bytes, and a challenge with its proof takes 49.
        let socket = config.address(NODE).peer_socket().unwrap();
        let is_challenged = (0..600).any(|_| {
            thread::sleep(PATIENCE);
            self.0.exchange(socket.clone(), &frame(&hello), PATIENCE).len() > 49
        });
        assert!(is_challenged, "this is no longer how a node says hello");
        vec![[&[1], &hello[..]].concat(), [vec![0], frame(&hello), frame(&[0; 32])].concat()]
    }

    fn feed(&mut self, input: &[u8]) {
        let [choice, bytes @ ..] = input else { return };
        let bytes = if choice % 2 == 1 { frame(bytes) } else { bytes.to_vec() };
        self.0.exchange(self.0.config.address(NODE).peer_socket().unwrap(), &bytes, PATIENCE);
    }
}

/// What `PEER` first says to `NODE`.
pub fn hello(config: &ClusterConfig) -> Vec<u8> {
    let (placement, purpose) = (config.placement_digest(), [0_u8; 2]);
    let hello = encode(&(PROTOCOL, config.cluster_id, placement, PEER, NODE, purpose));
    let (nonce, process) = (vec![7; 16], encode(&(9_u64, SPOKEN)));
    [hello, encode(&("127.0.0.1:1", false)), nonce, process].concat()
}

pub fn frame(payload: &[u8]) -> Vec<u8> {
    let (length, checksum) = (payload.len() as u32, crc32fast::hash(payload));
    [&length.to_le_bytes(), &checksum.to_le_bytes(), payload].concat()
}
