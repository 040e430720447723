//! How two nodes make sure of each other before any message passes.
//!
//! The caller says who it is and whom it wants. Each end then proves that it knows the cluster's
//! secret, by a keyed hash over a nonce from each, so that neither proof can be replayed. This
//! keeps out strangers and other clusters. It does not hide or sign what follows: TLS does, where
//! this runs inside it. There each end has also shown a key, which must be that node's.

use std::io::{self, ErrorKind};

use hopwire_model::{Digest, NodeId, encoding};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::Channel;
use crate::config::{ClusterConfig, ClusterId};
use crate::frame;

/// Raise it too when the handshake or the console's messages are encoded differently.
pub const PROTOCOL: u32 = hopwire_protocol::VERSION;
/// All that a stranger can make a node hold.
const FRAME_BYTES_MAX: usize = 1024;

type Nonce = [u8; 16];
type Proof = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    Messages(Channel),
    Probe,
}

/// Later versions may only add fields at the end, so that any two can tell that they differ.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    protocol: u32,
    cluster: ClusterId,
    placement: Digest,
    pub from: NodeId,
    to: NodeId,
    pub purpose: Purpose,
    /// Where the caller listens.
    pub address: String,
    nonce: Nonce,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it speaks protocol {0} and this node {PROTOCOL}; run the same version on both")]
    Protocol(u32),
    #[error("it belongs to another cluster; check the address")]
    Cluster,
    #[error(
        "its nodes, regions, `controllers`, `placement` or `dated_id_window` differ; give both \
         the same configuration"
    )]
    Placement,
    #[error("node {0} listens there; check the address")]
    Node(String),
    #[error("the two nodes' secrets differ; give both the same configuration")]
    Secret,
    #[error(
        "another machine has taken this node's place; stop this one, and do not start it again"
    )]
    Replaced,
    #[error("it has not yet heard that this node has joined")]
    Unknown,
    #[error("it knows this node by another key; if the machine is new, it has yet to hear of it")]
    Key,
    #[error(
        "it has lost its catalog, and this node's certificate has expired; put tls/ca.key on this \
         node for a moment"
    )]
    Uncertified,
    #[error("this machine has been revoked; `hopwire replace` would give it a new key")]
    Revoked,
    #[error("this node has been retired")]
    Retired,
}

/// Whether the called node takes the caller for the machine that may speak for its node.
pub type Verdict = Result<(), Refusal>;

#[derive(Serialize)]
enum End {
    Caller,
    /// A caller acts on the verdict, so the proof covers it.
    Called(Verdict),
}

impl Hello {
    pub fn new(config: &ClusterConfig, from: NodeId, to: NodeId, purpose: Purpose) -> Self {
        Self {
            protocol: PROTOCOL,
            cluster: config.cluster_id,
            placement: config.placement_digest(),
            from,
            to,
            purpose,
            address: config.address(from).peer.clone(),
            nonce: rand::random(),
        }
    }

    fn check(&self, me: NodeId, config: &ClusterConfig) -> Result<(), Refusal> {
        if self.protocol != PROTOCOL {
            Err(Refusal::Protocol(PROTOCOL))
        } else if self.cluster != config.cluster_id {
            Err(Refusal::Cluster)
        } else if self.placement != config.placement_digest() {
            Err(Refusal::Placement)
        } else if self.to != me {
            Err(Refusal::Node(config.name(me).into()))
        } else {
            Ok(())
        }
    }

    /// A `blake3::Hash` compares in constant time.
    fn proof(&self, by: End, challenge: Nonce, config: &ClusterConfig) -> blake3::Hash {
        blake3::keyed_hash(&config.secret.0, &encoding::encode(&(by, self, challenge)))
    }
}

impl From<Refusal> for io::Error {
    fn from(refusal: Refusal) -> Self {
        Self::new(ErrorKind::PermissionDenied, refusal)
    }
}

pub async fn greet(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    hello: &Hello,
    config: &ClusterConfig,
) -> io::Result<Verdict> {
    write(stream, hello).await?;
    let (challenge, verdict, proof): (Nonce, Verdict, Proof) =
        read::<Result<_, Refusal>>(stream).await??;
    if hello.proof(End::Called(verdict.clone()), challenge, config) != proof {
        return Err(Refusal::Secret.into());
    } else if verdict.is_ok() {
        write(stream, hello.proof(End::Caller, challenge, config).as_bytes()).await?;
    }
    Ok(verdict)
}

pub async fn answer(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    me: NodeId,
    config: &ClusterConfig,
    judge: impl FnOnce(&Hello) -> Verdict,
) -> io::Result<Hello> {
    let hello: Hello = read(stream).await?;
    let challenge: Nonce = rand::random();
    let reply = hello.check(me, config).map(|()| {
        let verdict = judge(&hello);
        let proof: Proof = hello.proof(End::Called(verdict.clone()), challenge, config).into();
        (challenge, verdict, proof)
    });
    write(stream, &reply).await?;
    reply?.1?;
    if hello.proof(End::Caller, challenge, config) != read::<Proof>(stream).await? {
        return Err(Refusal::Secret.into());
    }
    Ok(hello)
}

async fn write(stream: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> io::Result<()> {
    stream.write_all(&frame::encode(value)?).await?;
    stream.flush().await
}

/// Reads no byte beyond the frame: messages may follow it at once.
async fn read<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let mut header = [0; frame::HEADER_BYTES];
    stream.read_exact(&mut header).await?;
    let mut bytes = header.to_vec();
    bytes.resize(header.len() + frame::payload_bytes(&header, FRAME_BYTES_MAX)?, 0);
    stream.read_exact(&mut bytes[header.len()..]).await?;
    Ok(frame::decode(&bytes)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Secret;
    use crate::config::tests::example;

    const CALLER: NodeId = NodeId(3);
    const CALLED: NodeId = NodeId(4);

    /// What the caller is told. The called node must agree about whether they succeeded.
    async fn meet(hello: Hello, caller: &ClusterConfig, called: &ClusterConfig) -> Option<Refusal> {
        let (mut near, mut far) = tokio::io::duplex(4096);
        let greeting = async move { greet(&mut near, &hello, caller).await };
        let (greeted, answered) =
            tokio::join!(greeting, answer(&mut far, CALLED, called, |_| Ok(())));
        assert_eq!(greeted.is_ok(), answered.is_ok());
        greeted.err().map(|error| error.downcast().unwrap())
    }

    #[tokio::test]
    async fn only_a_node_of_the_same_cluster_is_let_in() {
        let config = example();
        let hello = || Hello::new(&config, CALLER, CALLED, Purpose::Probe);
        assert_eq!(meet(hello(), &config, &config).await, None);
        assert_eq!(meet(hello(), &config, &example()).await, Some(Refusal::Cluster));
        let guessed = ClusterConfig { secret: Secret([0; 32]), ..config.clone() };
        assert_eq!(meet(hello(), &guessed, &config).await, Some(Refusal::Secret));
        for (hello, refusal) in [
            (Hello { protocol: 0, ..hello() }, Refusal::Protocol(PROTOCOL)),
            (Hello { placement: Digest::of(b"other"), ..hello() }, Refusal::Placement),
            (Hello { to: CALLER, ..hello() }, Refusal::Node(config.name(CALLED).into())),
        ] {
            assert_eq!(meet(hello, &config, &config).await, Some(refusal));
        }
    }

    #[tokio::test]
    async fn a_stranger_cannot_pass_off_the_called_nodes_proof_as_its_own() {
        let config = example();
        let (mut near, mut far) = tokio::io::duplex(4096);
        let stranger = async {
            write(&mut near, &Hello::new(&config, CALLER, CALLED, Purpose::Probe)).await?;
            let (_, _, proof) =
                read::<Result<(Nonce, Verdict, Proof), Refusal>>(&mut near).await??;
            write(&mut near, &proof).await
        };
        let (_, answered) = tokio::join!(stranger, answer(&mut far, CALLED, &config, |_| Ok(())));
        assert_eq!(answered.unwrap_err().downcast::<Refusal>().unwrap(), Refusal::Secret);
    }
}
