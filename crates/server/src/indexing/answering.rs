//! Answers one question from this node's shards.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use hopwire_indexer::{Part, Refusal, Reply, Wanted};
use tokio::time::timeout;

use super::following::Follower;
use super::replay::Replays;

/// How long a question waits for a shard to advance, and again for a replay.
pub const PATIENCE: Duration = Duration::from_secs(1);

pub async fn answer(
    wanted: &Wanted,
    followers: &[Result<Rc<Follower>, Refusal>],
    replays: &Rc<Replays>,
) -> Option<Reply> {
    if let Wanted::Readiness(cut) = wanted {
        followers.iter().flatten().for_each(|follower| follower.hurry_to(*cut));
        return None;
    }
    let parts = followers.iter().map(async |it| part(wanted, &*it.clone()?, replays).await);
    let mut reply = Reply(join_all(parts).await);
    if let Wanted::Page { search, .. } = wanted {
        reply.trim(search);
    }
    Some(reply)
}

async fn part(
    wanted: &Wanted,
    follower: &Follower,
    replays: &Rc<Replays>,
) -> Result<Part, Refusal> {
    match *wanted {
        Wanted::Readiness(_) => unreachable!("it has no answer"),
        Wanted::Page { index, ref search, at } => {
            follower.hurry_to(at);
            let _ = timeout(PATIENCE, follower.wait_until(|through| through >= at)).await;
            follower.shard.borrow().page(index, search, at).map(Part::Rows)
        }
        Wanted::Changes { ref audiences, ref members, after, bytes } => {
            follower.stay_busy();
            let advanced = timeout(PATIENCE, follower.wait_until(|through| through > after));
            advanced.await.map_err(|_| Refusal::Behind)?;
            let keys = {
                let shard = follower.shard.borrow();
                if shard.log.continues(after, audiences) {
                    return Ok(Part::Changes(shard.log.read(after, members, bytes)));
                }
                shard.keys()
            };
            let replayed = replays.log_after(keys, audiences, (after, follower.through()));
            let log = timeout(PATIENCE, replayed).await.unwrap_or(Err(Refusal::Busy))?;
            Ok(Part::Changes(log.read(after, members, bytes)))
        }
    }
}
