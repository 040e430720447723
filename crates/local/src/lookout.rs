//! Keeps a command's token from revoked and retired machines.
//!
//! Lists of nodes outlive their machines: a founder must stay in `cluster.toml`, and a revocation may
//! have been made elsewhere. So a command first asks the listed nodes, with no token, which URLs are
//! barred. Each URL is judged by what the *other* nodes say, since a thief speaks well of itself.
//! See journal/bugs/token-goes-to-a-revoked-founder.md.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io, thread};

use hopwire_client::{Barred, Client};
use hopwire_machine::barred::BarredUrls;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::folder::write_privately;
use crate::{ClusterFolder, LocalError};

/// Only the first of a long list are asked. Their answers judge the rest too.
const ASKED_MAX: usize = 9;
/// So many answers end the wait, or a majority's, unless one of those who answered is barred by any.
const ANSWERS_ENOUGH: usize = 3;
const WAIT: Duration = Duration::from_secs(2);
/// While at most one has answered and several still may. That one may be a thief, and the rest only slow.
const WAIT_FOR_A_WITNESS: Duration = Duration::from_secs(5);
const ASK_AGAIN_EVERY: Duration = Duration::from_secs(5);

pub struct Lookout {
    client: Client,
    /// The node that the command is about to revoke.
    revoking: Option<String>,
    note: Note,
    path: Option<PathBuf>,
}

/// What was last known, for when no sound node answers. A cluster's folder keeps it.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Note {
    cluster: String,
    /// Of the catalog. An answer from an earlier one is ignored.
    version: u64,
    urls: BTreeSet<String>,
}

/// What one node says of the listed URLs.
struct Answer {
    from: String,
    version: u64,
    bars: BTreeSet<String>,
}

impl Lookout {
    pub fn new(client: Client) -> Self {
        Self { client, revoking: None, note: Note::default(), path: None }
    }

    /// Reads the note in that folder, and keeps it up to date.
    pub fn noting_in(
        mut self,
        folder: &ClusterFolder,
        cluster: impl ToString,
    ) -> Result<Self, LocalError> {
        let path = folder.barred_path();
        self.note.cluster = cluster.to_string();
        let read = || io::Result::Ok(serde_json::from_slice::<Note>(&fs::read(&path)?)?);
        match read() {
            Ok(note) if note.cluster == self.note.cluster => self.note = note,
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(LocalError::file(&path)(error));
            }
            _ => {}
        }
        Ok(Self { path: Some(path), ..self })
    }

    /// Bars these URLs as the note would, for nodes of a release that cannot be asked.
    pub fn suspecting(mut self, urls: impl IntoIterator<Item = String>) -> Self {
        self.note.urls.extend(urls);
        self
    }

    /// Bars that node as well. The note is not written, since the revocation may be refused.
    pub fn revoking(self, name: &str) -> Self {
        Self { revoking: Some(name.into()), ..self }
    }

    /// Waits for one round of answers, and returns the client without the URLs that they bar. A thread
    /// goes on asking for as long as the process runs, since a follower outlives machines.
    pub fn guarded(mut self) -> Client {
        if self.client.urls().len() == 1 && self.note.urls.is_empty() {
            return self.client;
        }
        let (barred, (sender, first_round)) = (Barred::default(), std::sync::mpsc::channel());
        let client = self.client.clone().avoiding(&barred);
        thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let runtime = runtime.expect("a runtime needs only a few descriptors");
            loop {
                barred.set(runtime.block_on(self.ask()));
                let _ = sender.send(());
                runtime.block_on(async { tokio::time::sleep(ASK_AGAIN_EVERY).await });
            }
        });
        first_round.recv().expect("the thread sends before it sleeps");
        client
    }

    /// Notes machines that this command has just removed, in case no node answers the next command.
    pub async fn note_removed(
        mut self,
        urls: impl IntoIterator<Item = String>,
    ) -> Result<(), LocalError> {
        self.ask().await;
        self.suspecting(urls).save()
    }

    /// Returns the URLs that are barred.
    async fn ask(&mut self) -> BTreeSet<String> {
        let urls = self.client.urls();
        let answers = if urls.len() > 1 { self.gather(&urls).await } else { Vec::new() };
        let votes_on = |url: &String| {
            let others = answers.iter().filter(|it| it.from != *url);
            let against = others.clone().filter(|it| it.bars.contains(url)).count();
            (others.count() - against, against + usize::from(self.note.urls.contains(url)))
        };
        let is_barred =
            |url: &String| matches!(votes_on(url), (in_favour, against) if against > in_favour);
        let barred = BTreeSet::from_iter(urls.iter().filter(|url| is_barred(url)).cloned());
        // A thief must not be able to write the note, so it takes two who agree.
        let is_vouched_for = |it: &&Answer| matches!(votes_on(&it.from), (in_favour, against) if in_favour > against);
        let sound = Vec::from_iter(answers.iter().filter(is_vouched_for));
        let agree = sound.len() > 1 && sound.iter().all(|it| it.bars == sound[0].bars);
        let earliest = sound.into_iter().min_by_key(|it| it.version);
        if let Some(Answer { version, bars, .. }) =
            earliest.filter(|_| agree && self.revoking.is_none())
        {
            let has_changed = self.note.urls != *bars;
            (self.note.version, self.note.urls) = (*version, bars.clone());
            if has_changed {
                // A folder that is only readable costs no more than the note.
                drop(self.save());
            }
        }
        barred
    }

    async fn gather(&self, urls: &[String]) -> Vec<Answer> {
        let mut asking = JoinSet::new();
        for url in urls.iter().take(ASKED_MAX) {
            let (node, url, also) =
                (self.client.with_nodes([url]), url.clone(), self.revoking.clone());
            asking.spawn(async move {
                let response = node.ok()?.ask_what_is_barred(also.as_deref()).await.ok()?;
                Some((url, response.json::<BarredUrls>().ok()?))
            });
        }
        let enough = ANSWERS_ENOUGH.min(asking.len() / 2 + 1);
        let (mut answers, began) = (Vec::<Answer>::new(), Instant::now());
        loop {
            let wait =
                if answers.len() < 2 && asking.len() > 1 { WAIT_FOR_A_WITNESS } else { WAIT };
            let Ok(Some(ended)) = timeout_at(began + wait, asking.join_next()).await else { break };
            let answer = ended.ok().flatten().filter(|(_, it)| it.version >= self.note.version);
            let Some((from, said)) = answer else { continue };
            let bars = urls.iter().filter(|url| said.has(url)).cloned().collect();
            answers.push(Answer { from, version: said.version, bars });
            let is_accused = |url| {
                self.note.urls.contains(url) || answers.iter().any(|it| it.bars.contains(url))
            };
            if answers.iter().filter(|it| !is_accused(&it.from)).count() >= enough {
                break;
            }
        }
        answers
    }

    fn save(&self) -> Result<(), LocalError> {
        let bytes = serde_json::to_vec_pretty(&self.note).expect("a note is plain data");
        self.path.iter().try_for_each(|path| write_privately(path, &bytes))
    }
}
