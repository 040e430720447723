//! A client with no manners: it writes bytes to a node's port, and reads only when told to.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use serde_json::Value;

use crate::harness::{PATIENCE, TestCluster};

pub struct Raw(BufReader<TcpStream>);

pub struct Told {
    pub status: u16,
    pub retry_after: Option<u64>,
    pub body: Value,
}

impl Raw {
    pub fn connect(cluster: &TestCluster, node: &str) -> Self {
        let socket = TcpStream::connect(cluster.address_of(node).http_socket().unwrap()).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.set_write_timeout(Some(PATIENCE)).unwrap();
        Self(BufReader::new(socket))
    }

    /// The node may well hang up first.
    pub fn write(&mut self, bytes: impl AsRef<[u8]>) {
        drop(self.0.get_mut().write_all(bytes.as_ref()));
    }

    pub fn write_what_fits(&mut self, bytes: &[u8]) {
        self.0.get_ref().set_nonblocking(true).unwrap();
        self.write(bytes);
        self.0.get_ref().set_nonblocking(false).unwrap();
    }

    /// All that comes until the node hangs up.
    pub fn into_lines(self) -> impl Iterator<Item = String> {
        self.0.lines().map(Result::unwrap)
    }

    /// The next HTTP/1.1 answer.
    pub fn read(&mut self) -> Told {
        let lines = (&mut self.0).lines().map(Result::unwrap);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let number = |name| head.iter().find_map(|line| line.strip_prefix(name)?.parse().ok());
        let mut body = vec![0; number("content-length: ").unwrap() as usize];
        self.0.read_exact(&mut body).unwrap();
        Told {
            status: head[0].split(' ').nth(1).unwrap().parse().unwrap(),
            retry_after: number("retry-after: "),
            body: serde_json::from_slice(&body).unwrap_or_default(),
        }
    }

    /// The HTTP/1.1 answers that have arrived and not been read.
    pub fn count_answers_so_far(&mut self) -> usize {
        self.0.get_ref().set_nonblocking(true).unwrap();
        let lines = (&mut self.0).lines().map_while(Result::ok);
        lines.filter(|line| line.contains("HTTP/1.1 ")).count()
    }

    /// Returns once the node has asked for the body of a request that expects `100-continue`.
    pub fn await_continue(&mut self) {
        let lines = (&mut self.0).lines().map(Result::unwrap);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        assert_eq!(head, ["HTTP/1.1 100 Continue"]);
    }

    /// Returns once the node has hung up, or has sent this many HTTP/2 heads.
    pub fn skip_heads(&mut self, mut count: u32) {
        let mut frame = [0; 9];
        while count > 0 && self.0.read_exact(&mut frame).is_ok() {
            let length = u32::from_be_bytes([0, frame[0], frame[1], frame[2]]);
            drop(self.0.read_exact(&mut vec![0; length as usize]));
            count -= u32::from(frame[3] == HEADERS);
        }
    }
}

/// `line` is a method and a path.
pub fn request(line: &str, token: &str, body: &str) -> String {
    let (key, length) = (hopwire_client::fresh_key(), body.len());
    format!(
        "{line} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {token}\r\n\
         idempotency-key: {key}\r\ncontent-length: {length}\r\n\r\n{body}"
    )
}

const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;

/// An HTTP/2 connection that asks for `path` many times, and has no room for any answer's body.
pub fn deaf_requests(path: &str, token: &str, count: u32) -> Vec<u8> {
    let frame = |sort: u8, flags: u8, stream: u32, payload: &[u8]| {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[sort, flags], &stream.to_be_bytes(), payload].concat()
    };
    // By their numbers in HPACK's static table: GET, http, the path, and the authorization.
    let (mut head, bearer) = (vec![0x82, 0x86], format!("Bearer {token}"));
    head.extend([&[0x04, path.len() as u8], path.as_bytes()].concat());
    head.extend([&[0x0f, 0x08, bearer.len() as u8], bearer.as_bytes()].concat());
    let (window_of_zero, is_whole) = ([0, 4, 0, 0, 0, 0], 0b101);
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(frame(SETTINGS, 0, 0, &window_of_zero));
    bytes.extend((0..count).flat_map(|number| frame(HEADERS, is_whole, 2 * number + 1, &head)));
    bytes
}
