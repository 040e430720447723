//! `hopwire send --file`: every send of a file, as fast as the cluster takes them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hopwire_client::{Client, Outcome, Window};
use hopwire_progress::Progress;
use serde::Serialize;

use super::file::{self, Listed};
use super::messages::Messages;
use super::other_callers::find_earlier_send;
use super::source::Source;
use crate::exit;
use crate::output::{harmless, say_json};

#[derive(Default)]
struct Counts {
    committed: usize,
    refused: usize,
    rejected: usize,
    aborted: usize,
    unknown: usize,
    /// Those of the aborted that were `too_old`.
    too_old: usize,
    /// Those of the committed that were answered from their receipts.
    repeated: usize,
}

#[derive(Serialize)]
struct Answer<'a> {
    line: usize,
    #[serde(flatten)]
    outcome: &'a Outcome,
    id: &'a str,
    key: &'a str,
}

pub async fn run(
    client: &Client,
    path: &Path,
    only_checks: bool,
    as_json: bool,
) -> Result<ExitCode> {
    let is_input = path == Path::new("-");
    let mut bytes = Vec::new();
    let read = match is_input {
        true => io::stdin().read_to_end(&mut bytes),
        false => File::open(path).and_then(|mut file| file.read_to_end(&mut bytes)),
    };
    let text = read.map_err(Into::into).and_then(|_| file::decode(bytes));
    let source = match text {
        Ok(text) => Source::read(client, text).await?,
        Err(error) => Err(error),
    };
    let reject = |why: &str| {
        eprintln!("error: {}: {why}\nNothing was sent.", path.display());
        Ok(exit::REJECTED.into())
    };
    let source = match source {
        Ok(source) => source,
        Err(error) => return reject(&format!("{error:#}")),
    };
    let sends = match file::parse(&source.json) {
        Ok(sends) => sends,
        Err(error) => return reject(&error.to_string()),
    };
    if let Some(misfit) = source.first_misfit(client, &sends).await? {
        return reject(&misfit);
    }
    if let Some((Listed { line, object, key, .. }, sender)) =
        find_earlier_send(client, &sends).await
    {
        return reject(&format!(
            "line {line}: {sender} has already sent to {object} with the key {key:?}, and for you it \
             would run again. To finish that file, use a token with that name, which `hopwire token` \
             can issue. To pay again, choose new keys"
        ));
    } else if only_checks {
        return Ok(check_all(&Messages::of(client).await?, &sends));
    }
    let counts = send_all(client, &source, &sends, as_json).await?;
    let Counts { committed, refused, rejected, aborted, unknown, too_old, repeated } = counts;
    let summary = format!(
        "{committed} committed, {refused} refused, {rejected} rejected, {aborted} aborted, \
         {unknown} unknown"
    );
    if as_json {
        eprintln!("{summary}")
    } else {
        say!("{summary}")
    }
    if repeated > 0 {
        eprintln!("{repeated} had committed before, and did not run again.");
    }
    if too_old > 0 {
        eprintln!(
            "{too_old} ended too_old. Where that says that the key was used before, an earlier send \
             has settled and its answer has expired, so look in the object's history."
        );
    }
    if aborted + unknown > too_old {
        eprintln!(
            "Send the same file again to finish, as the same caller. What has settled will not run twice."
        );
    }
    Ok(counts.exit_code())
}

fn check_all(messages: &Messages, sends: &[Listed]) -> ExitCode {
    let mut faults = 0;
    for send @ Listed { line, object, key, .. } in sends {
        if let Err(error) = messages.check(send) {
            say!("line {line}, {object}, key {key:?}: {error:#}");
            faults += 1;
        }
    }
    say!("{} well formed, {faults} would be rejected. Nothing was sent.", sends.len() - faults);
    if faults == 0 { ExitCode::SUCCESS } else { exit::REJECTED.into() }
}

/// Answers are printed in the order of the file, but no send waits for an earlier one.
async fn send_all(
    client: &Client,
    source: &Source,
    sends: &[Listed<'_>],
    as_json: bool,
) -> Result<Counts> {
    let mut progress = Progress::new("sending", sends.len() as u64);
    let (mut window, client) = (Window::default(), &client.clone().paced_by_a_window());
    let mut waiting = sends.iter().enumerate().map(|(place, send)| async move {
        let began = Instant::now();
        (place, send_one(client, source, send).await, began.elapsed())
    });
    let (mut open, mut early) = (FuturesUnordered::new(), BTreeMap::new());
    let (mut counts, mut printed) = (Counts::default(), 0);
    loop {
        open.extend(waiting.by_ref().take(window.size().saturating_sub(open.len())));
        let Some((place, outcome, took)) = open.next().await else { break };
        window.follow(matches!(&outcome, Outcome::Committed(it) if !it.from_receipt), took);
        early.insert(place, outcome);
        while let Some(outcome) = early.remove(&printed) {
            let Listed { line, object, key, .. } = &sends[printed];
            if as_json {
                say_json(&Answer { line: *line, outcome: &outcome, id: object, key })?;
            } else if !matches!(outcome, Outcome::Committed(_)) {
                say!("line {line}, {object}, key {key:?}: {}", harmless(&outcome.to_string()));
            }
            counts.add(&outcome);
            printed += 1;
        }
        progress.update((printed + early.len()) as u64, "");
    }
    progress.finish(&format!("sent {printed}"));
    Ok(counts)
}

/// A key that has been used runs nothing, so trying another spelling can only find its receipt.
async fn send_one(client: &Client, source: &Source, send: &Listed<'_>) -> Outcome {
    let Listed { object, message, arguments, key, .. } = send;
    let outcome = client.send_with_key(object, message, arguments, key).await;
    let is_reused = |it: &Outcome| matches!(it, Outcome::Rejected(it) if it.code == "key_reused");
    if is_reused(&outcome) {
        for spelling in source.other_spellings(send) {
            match Box::pin(client.send_with_key(object, message, &spelling, key)).await {
                Outcome::Rejected(_) => {}
                other => return other,
            }
        }
    }
    outcome
}

impl Counts {
    fn add(&mut self, outcome: &Outcome) {
        self.too_old +=
            usize::from(matches!(outcome, Outcome::Aborted(it) if it.code == "too_old"));
        self.repeated += usize::from(matches!(outcome, Outcome::Committed(it) if it.from_receipt));
        *match outcome {
            Outcome::Committed(_) => &mut self.committed,
            Outcome::Refused(_) => &mut self.refused,
            Outcome::Rejected(_) => &mut self.rejected,
            Outcome::Aborted(_) => &mut self.aborted,
            Outcome::Unknown(_) => &mut self.unknown,
        } += 1;
    }

    /// A code that says "nothing was applied" is given only if that is true of the whole file.
    fn exit_code(&self) -> ExitCode {
        match self {
            Self { unknown: 1.., .. } => exit::UNKNOWN.into(),
            Self { rejected: 0, aborted: 0, refused: 0, .. } => ExitCode::SUCCESS,
            Self { rejected: 0, aborted: 0, .. } => exit::NO.into(),
            Self { committed: 1.., .. } => ExitCode::FAILURE,
            Self { aborted: 1.., .. } => exit::ABORTED.into(),
            Self { .. } => exit::REJECTED.into(),
        }
    }
}
