//! Others' programs that tests run beside a cluster.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::process::Command;

pub fn tool(name: &str) -> Command {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/tools/bin").join(name);
    assert!(path.exists(), "this test needs {name}; scripts/test installs it");
    Command::new(path)
}

/// On a loopback address of its own, so that no other test takes the port meanwhile.
pub fn free_address() -> SocketAddr {
    let host = Ipv4Addr::new(127, 77, rand::random(), rand::random_range(1..255));
    TcpListener::bind((host, 0)).unwrap().local_addr().unwrap()
}
