//! Runs [`hopwire_indexer`] on a thread of its own, and carries its questions between nodes.
//!
//! The thread reads committed entries as any reader does, so it can delay no commit. While no
//! deployed kind is indexed or watched it reads nothing and keeps nothing.

mod answering;
mod asking;
mod following;
mod keeper;
mod replay;
mod source;

use std::sync::Arc;

use foldhash::HashMap;
use hopwire_directory::Catalog;
use hopwire_indexer::{Audiences, Definition, Plan, Question, Reply};
use hopwire_model::NodeId;
use hopwire_model::encoding::{decode, encode};
use hopwire_model::schema::Kind;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

pub use self::asking::{Indexers, Uncovered};
pub use self::keeper::start;
use crate::host::Host;
use crate::peer::Outbox;
use hopwire_machine::clock;

/// One more is dropped, and its node asks another.
const QUESTIONS_WAITING_MAX: usize = 4096;

#[derive(Debug, Serialize, Deserialize)]
enum Indexing {
    Question(u64, Question),
    Reply(u64, Reply),
}

pub type Questions = mpsc::Receiver<(NodeId, u64, Question)>;

/// Where the messages for this node arrive.
pub struct IndexMail {
    questions: mpsc::Sender<(NodeId, u64, Question)>,
    /// By the node that was asked and a random number, which no earlier process will have used.
    awaited: Mutex<HashMap<(NodeId, u64), oneshot::Sender<Reply>>>,
}

impl IndexMail {
    pub fn new() -> (Self, Questions) {
        let (questions, asked) = mpsc::channel(QUESTIONS_WAITING_MAX);
        (Self { questions, awaited: Mutex::default() }, asked)
    }

    pub fn handle_encoded(&self, from: NodeId, message: &[u8]) {
        decode(message).into_iter().for_each(|message| self.handle_message(from, message));
    }

    fn handle_message(&self, from: NodeId, message: Indexing) {
        match message {
            Indexing::Question(number, question) => {
                drop(self.questions.try_send((from, number, question)));
            }
            Indexing::Reply(number, reply) => {
                let awaited = self.awaited.lock().remove(&(from, number));
                awaited.map(|asker| asker.send(reply));
            }
        }
    }
}

fn send(host: &Host, to: NodeId, message: Indexing) {
    if to == host.node.view(clock::now).me {
        return host.index_mail.handle_message(to, message);
    }
    host.node.send_to_indexer(to, encode(&message), &mut host.io(&mut Outbox::default()));
    host.pool.announce(clock::now());
}

/// The kind as the version in force declares it, which says what is indexed and watched.
pub fn declared_kind<'a>(catalog: &'a Catalog, name: &str) -> Option<&'a Kind> {
    catalog.program_for(name)?.schema.kind(name)
}

fn declared_kinds(catalog: &Catalog) -> impl Iterator<Item = &Kind> {
    catalog.programs().flat_map(|program| &program.schema.kinds)
}

/// Who may read a state goes by the widest version of its kind, as for any read.
pub fn audiences(catalog: &Catalog) -> Audiences {
    let watched = declared_kinds(catalog).filter(|kind| kind.watched);
    Audiences::of(watched.filter_map(|kind| catalog.kind(&kind.name)))
}

fn plan(catalog: &Catalog) -> Plan {
    let indexes = declared_kinds(catalog).flat_map(|kind| {
        kind.indexes.iter().filter_map(|index| Definition::of(kind, index)).map(Arc::new)
    });
    let mut indexes = Vec::from_iter(indexes);
    indexes.sort_by_key(|index| index.id);
    indexes.dedup();
    Plan { indexes, audiences: audiences(catalog), ..Plan::default() }
}
