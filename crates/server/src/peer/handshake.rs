//! How two nodes make sure of each other before any message passes.
//!
//! The caller says who it is and whom it wants. Each end then proves that it knows the cluster's
//! secret, by a keyed hash over a nonce from each, so that neither proof can be replayed. This
//! keeps out strangers and other clusters. It does not hide or sign what follows: TLS does, where
//! this runs inside it. There each end has also shown a key, which must be that node's.
//!
//! The secret and the key can be copied, so each end also names its *process*. The called node has the
//! last word, once it has seen which process answers at the caller's address.
//!
//! Builds of different releases meet here, so none of it may be encoded differently in a later one.

use std::io::{self, ErrorKind};

use hopwire_directory::{Protocols, SPOKEN};
use hopwire_model::{Digest, NodeId, encoding};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::Channel;
use hopwire_machine::PROTOCOL;
use hopwire_machine::config::{ClusterConfig, ClusterId};
use hopwire_machine::frame;

/// All that a stranger can make a node hold.
const FRAME_BYTES_MAX: usize = 1024;
/// Room for the addresses or the key of every node that there can be, and as many sponsors.
pub const LIST_BYTES_MAX: usize = 4 << 20;

const GIVE_A_CATALOG: &str = "unless one of the two is of a copy of the cluster, copy NAME.catalog \
    from this node's notes to `catalog` beside its cluster.toml, and restart it";

type Nonce = [u8; 16];
type Proof = [u8; 32];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProcessId {
    /// Random, and another at each start.
    pub serial: u64,
    pub speaks: Protocols,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    Messages(Channel),
    Probe,
    /// Only asks which process listens there.
    CallBack,
    /// Offers a catalog to a node that does not list the caller.
    Lend,
    /// Asks which machines the called node bars.
    Inquire,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// The newest that the caller speaks.
    protocol: u32,
    cluster: ClusterId,
    placement: Digest,
    pub from: NodeId,
    to: NodeId,
    pub purpose: Purpose,
    /// Where the caller listens.
    pub address: String,
    /// Nothing reads this. Builds of protocol 26 may set it, and the proofs cover it.
    unused: bool,
    nonce: Nonce,
    pub process: ProcessId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it speaks protocol {0} and this node {SPOKEN}; upgrade one protocol at a time")]
    Protocol(u32),
    #[error("it belongs to another cluster; check the address")]
    Cluster,
    #[error(
        "its nodes, regions, `controllers`, `placement`, `dated_id_window` or `founding_protocol` \
         differ; give both the same configuration"
    )]
    Placement,
    #[error("node {0} listens there; check the address")]
    Node(String),
    #[error("the two nodes' secrets differ; give both the same configuration")]
    Secret,
    #[error(
        "it knows this node at another address, or another process runs as this node there; if this \
         is a copy, stop it, and if it has moved, say so in that node's cluster.toml or with \
         `PUT /v1/members/NAME`"
    )]
    Elsewhere,
    #[error("it cannot call this node back at its address; check firewalls, and `--listen`")]
    NoCallBack,
    #[error("it has not yet heard that this node has joined")]
    Unknown,
    #[error("it knows this node by another key; on a new machine, use `hopwire replace`")]
    Key,
    #[error(
        "its catalog is lost or old, and this node's certificate has expired; put tls/ca.key on \
         this node for a moment"
    )]
    Uncertified,
    #[error(
        "this machine has been revoked; `hopwire replace` on an empty disk makes it a new node"
    )]
    Revoked,
    #[error("this node has been retired")]
    Retired,
    #[error("the cluster requires protocol {0}, and this node's build speaks {SPOKEN}")]
    Requires(u32),
    #[error("it lists this node already, and can ask for a catalog")]
    Listed,
    #[error("it lists no machine that brought this node in; {GIVE_A_CATALOG}")]
    Unsponsored,
    #[error("it lists a node at {0}, and this node lists it elsewhere; {GIVE_A_CATALOG}")]
    Disputed(String),
    #[error("another node has told it that this machine is revoked or retired")]
    SaidToBeBarred,
    #[error("a machine that it does not list has moved just as a copy does; {GIVE_A_CATALOG}")]
    Unvouched,
}

/// Whether the called node takes the caller for the machine that may speak for its node.
pub type Verdict = Result<(), Refusal>;

type Reply = (Nonce, Verdict, ProcessId, Proof);

#[derive(Serialize)]
enum End {
    Caller,
    /// A caller acts on the verdict, so the proof covers it.
    Called(Verdict, ProcessId),
}

impl Hello {
    pub fn new(
        config: &ClusterConfig,
        (from, process): (NodeId, ProcessId),
        to: NodeId,
        purpose: Purpose,
    ) -> Self {
        Self {
            protocol: PROTOCOL,
            cluster: config.cluster_id,
            placement: config.placement_digest(),
            from,
            to,
            purpose,
            address: config.address(from).peer.clone(),
            unused: false,
            nonce: rand::random(),
            process,
        }
    }

    fn check(&self, me: NodeId, config: &ClusterConfig) -> Result<(), Refusal> {
        if self.protocol < SPOKEN.oldest || self.process.speaks.oldest > PROTOCOL {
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

/// Returns which process has answered, whatever its verdict.
pub async fn greet(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    hello: &Hello,
    config: &ClusterConfig,
) -> io::Result<(ProcessId, Verdict)> {
    write(stream, hello).await?;
    let (challenge, verdict, process, proof): Reply = read::<Result<_, Refusal>>(stream).await??;
    if hello.proof(End::Called(verdict.clone(), process), challenge, config) != proof {
        return Err(Refusal::Secret.into());
    } else if verdict.is_ok() && hello.purpose != Purpose::CallBack {
        write(stream, hello.proof(End::Caller, challenge, config).as_bytes()).await?;
        // No proof covers this, so it is only a reason to hang up.
        read::<Verdict>(stream).await??;
    }
    Ok((process, verdict))
}

/// `confirm` is asked only about a caller that has proved the secret, since it may dial.
pub async fn answer(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    (me, process): (NodeId, ProcessId),
    config: &ClusterConfig,
    judge: impl FnOnce(&Hello) -> Verdict,
    confirm: impl AsyncFnOnce(Hello) -> Verdict,
) -> io::Result<Hello> {
    let hello: Hello = read(stream).await?;
    let challenge: Nonce = rand::random();
    let reply = hello.check(me, config).map(|()| -> Reply {
        let verdict = judge(&hello);
        let proof = hello.proof(End::Called(verdict.clone(), process), challenge, config);
        (challenge, verdict, process, proof.into())
    });
    write(stream, &reply).await?;
    reply?.1?;
    if hello.purpose == Purpose::CallBack {
        return Ok(hello);
    } else if hello.proof(End::Caller, challenge, config) != read::<Proof>(stream).await? {
        return Err(Refusal::Secret.into());
    }
    let verdict = confirm(hello.clone()).await;
    write(stream, &verdict).await?;
    Ok(verdict.map(|()| hello)?)
}

pub async fn write(
    stream: &mut (impl AsyncWrite + Unpin),
    value: &impl Serialize,
) -> io::Result<()> {
    stream.write_all(&frame::encode(value)?).await?;
    stream.flush().await
}

pub async fn read<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    read_within(stream, FRAME_BYTES_MAX).await
}

/// Reads no byte beyond the frame: messages may follow it at once.
pub async fn read_within<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    bytes_max: usize,
) -> io::Result<T> {
    let mut header = [0; frame::HEADER_BYTES];
    stream.read_exact(&mut header).await?;
    let mut bytes = header.to_vec();
    bytes.resize(header.len() + frame::payload_bytes(&header, bytes_max)?, 0);
    stream.read_exact(&mut bytes[header.len()..]).await?;
    Ok(frame::decode(&bytes)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use hopwire_machine::config::Secret;
    use hopwire_machine::config::example;

    const CALLER: (NodeId, ProcessId) = (NodeId(3), ProcessId { serial: 3, speaks: SPOKEN });
    const CALLED: (NodeId, ProcessId) = (NodeId(4), ProcessId { serial: 4, speaks: SPOKEN });

    /// What the caller is told. The called node must agree about whether they succeeded.
    async fn meet(hello: Hello, caller: &ClusterConfig, called: &ClusterConfig) -> Option<Refusal> {
        let (mut near, mut far) = tokio::io::duplex(4096);
        let greeting = async move { greet(&mut near, &hello, caller).await };
        let (greeted, answered) =
            tokio::join!(greeting, answer(&mut far, CALLED, called, |_| Ok(()), async |_| Ok(())));
        assert_eq!(greeted.is_ok(), answered.is_ok());
        greeted.err().map(|error| error.downcast().unwrap())
    }

    #[tokio::test]
    async fn only_a_node_of_the_same_cluster_is_let_in() {
        let config = example();
        let hello = || Hello::new(&config, CALLER, CALLED.0, Purpose::Probe);
        assert_eq!(meet(hello(), &config, &config).await, None);
        assert_eq!(meet(hello(), &config, &example()).await, Some(Refusal::Cluster));
        let guessed = ClusterConfig { secret: Secret([0; 32]), ..config.clone() };
        assert_eq!(meet(hello(), &guessed, &config).await, Some(Refusal::Secret));
        for (hello, refusal) in [
            (Hello { protocol: 0, ..hello() }, Refusal::Protocol(PROTOCOL)),
            (Hello { placement: Digest::of(b"other"), ..hello() }, Refusal::Placement),
            (Hello { to: CALLER.0, ..hello() }, Refusal::Node(config.name(CALLED.0).into())),
        ] {
            assert_eq!(meet(hello, &config, &config).await, Some(refusal));
        }
    }

    #[tokio::test]
    async fn a_stranger_cannot_pass_off_the_called_nodes_proof_as_its_own() {
        let config = example();
        let (mut near, mut far) = tokio::io::duplex(4096);
        let stranger = async {
            write(&mut near, &Hello::new(&config, CALLER, CALLED.0, Purpose::Probe)).await?;
            let (.., proof) = read::<Result<Reply, Refusal>>(&mut near).await??;
            write(&mut near, &proof).await
        };
        let answering = answer(&mut far, CALLED, &config, |_| Ok(()), async |_| Ok(()));
        let (_, answered) = tokio::join!(stranger, answering);
        assert_eq!(answered.unwrap_err().downcast::<Refusal>().unwrap(), Refusal::Secret);
    }

    #[tokio::test]
    async fn a_stranger_cannot_have_a_node_call_an_address_of_its_choosing() {
        let (config, (mut near, mut far)) = (example(), tokio::io::duplex(4096));
        let stranger = async {
            write(&mut near, &Hello::new(&config, CALLER, CALLED.0, Purpose::Probe)).await?;
            write(&mut near, &Proof::default()).await
        };
        let call_back = async |_| panic!("it dialled for a stranger");
        let (_, answered) =
            tokio::join!(stranger, answer(&mut far, CALLED, &config, |_| Ok(()), call_back));
        assert!(answered.is_err());
    }
}
