//! A pass over the whole store, which counts what each firm has and finishes erasures.
//!
//! A node that dies in the middle of an upload can leave its value behind a marker, and so can an
//! erasure that is cut short. No request will come for that person again, so only a sweep finds it.

use std::collections::HashMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use futures_util::TryStreamExt;
use hopwire_model::personal::Person;
use tokio::task::spawn_blocking;
use tracing::{info, warn};

use super::{MARKER, PersonalStore, VALUES};
use crate::s3::explain;

const BLOCK_BYTES: u64 = 4096;
/// A folder is read in parts of this many people, so that a node that is stopping does not wait long.
const PEOPLE_AT_ONCE: usize = 256;

/// What a file of this length counts for. Many small files fill a disk as a few large ones do.
pub fn counted_bytes(length: u64) -> u64 {
    length.max(1).next_multiple_of(BLOCK_BYTES)
}

/// One file of the store.
struct Found {
    person: Person,
    /// `None` for the marker of an erasure.
    value_bytes: Option<u64>,
}

#[derive(Default)]
struct Survey {
    bytes: HashMap<String, u64>,
    last_erased: Option<Person>,
    left_behind: Vec<Person>,
    failures: Failures,
}

/// One person's folder that fails must not keep the sweep from the others.
#[derive(Default)]
struct Failures {
    count: usize,
    first: Option<(Person, io::Error)>,
}

impl Failures {
    fn note(&mut self, person: &Person, cause: io::Error) {
        self.count += 1;
        self.first.get_or_insert((person.clone(), cause));
    }
}

impl Survey {
    /// A person's marker must come just before the values, as it does in the order of their keys.
    fn note(&mut self, Found { person, value_bytes }: Found) {
        if value_bytes.is_some() && self.last_erased.as_ref() == Some(&person) {
            if self.left_behind.last() != Some(&person) {
                self.left_behind.push(person);
            }
            return;
        }
        *self.bytes.entry(person.firm().into()).or_default() +=
            counted_bytes(value_bytes.unwrap_or(0));
        if value_bytes.is_none() {
            self.last_erased = Some(person);
        }
    }
}

impl PersonalStore {
    /// Deletes every value of an erased person, and returns the [`counted_bytes`] of each firm.
    pub async fn sweep(&self) -> io::Result<HashMap<String, u64>> {
        let mut survey = match self.folder.clone() {
            Some(folder) => survey_folder(folder).await?,
            None => self.survey_bucket().await?,
        };
        for person in &survey.left_behind {
            match self.delete_values(person).await {
                Ok(deleted) => {
                    info!(%person, deleted, "deleted values that had outlived their erasure")
                }
                Err(cause) => survey.failures.note(person, cause),
            }
        }
        if let Failures { count, first: Some((person, cause)) } = survey.failures {
            warn!(count, %person, %cause, "a sweep of personal data had to pass over some people");
        }
        Ok(survey.bytes)
    }

    async fn survey_bucket(&self) -> io::Result<Survey> {
        let (mut survey, mut listed) = (Survey::default(), self.objects.list(Some(&self.people)));
        while let Some(object) = listed.try_next().await.map_err(explain)? {
            let mut parts = object.location.prefix_match(&self.people).into_iter().flatten();
            let Some(Ok(person)) = parts.next().map(|name| name.as_ref().parse()) else { continue };
            match parts.next().as_ref().map(AsRef::as_ref) {
                Some(MARKER) => survey.note(Found { person, value_bytes: None }),
                Some(VALUES) => survey.note(Found { person, value_bytes: Some(object.size) }),
                _ => {}
            }
        }
        Ok(survey)
    }
}

async fn survey_folder(folder: PathBuf) -> io::Result<Survey> {
    let (mut survey, mut people) =
        (Survey::default(), spawn_blocking(|| fs::read_dir(folder)).await??);
    loop {
        let read_part = move || {
            let part: Vec<_> = people.by_ref().take(PEOPLE_AT_ONCE).collect::<io::Result<_>>()?;
            for entry in &part {
                if let Some(Ok(person)) = entry.file_name().to_str().map(str::parse)
                    && let Err(cause) = survey_person(&mut survey, &person, &entry.path())
                {
                    survey.failures.note(&person, cause);
                }
            }
            io::Result::Ok((survey, people, part.is_empty()))
        };
        let is_done;
        (survey, people, is_done) = spawn_blocking(read_part).await??;
        if is_done {
            return Ok(survey);
        }
    }
}

fn survey_person(survey: &mut Survey, person: &Person, folder: &Path) -> io::Result<()> {
    let is_erased = match folder.join(MARKER).try_exists() {
        // Hopwire did not write it.
        Err(error) if error.kind() == ErrorKind::NotADirectory => return Ok(()),
        is_erased => is_erased?,
    };
    if is_erased {
        survey.note(Found { person: person.clone(), value_bytes: None });
    }
    let values = match fs::read_dir(folder.join(VALUES)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        values => values?,
    };
    for value in values {
        match value?.metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            found => survey.note(Found { person: person.clone(), value_bytes: Some(found?.len()) }),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;

    use super::*;
    use crate::personal::tests::store_in;

    #[tokio::test]
    async fn a_sweep_counts_each_firm_and_deletes_only_what_is_behind_a_marker() {
        let base = tempfile::tempdir().unwrap();
        fs::create_dir_all(base.path().join("personal/people/lost+found")).unwrap();
        fs::write(base.path().join("personal/people/stray@acme"), "").unwrap();
        // Root may read any folder, but nobody can list a file.
        fs::create_dir(base.path().join("personal/people/k0@bolt")).unwrap();
        fs::write(base.path().join("personal/people/k0@bolt/values"), "").unwrap();
        let bucket = PersonalStore::new(Box::new(InMemory::new()), "people".into(), None);
        for store in [store_in(base.path()), bucket] {
            let label = "a".parse().unwrap();
            let names = ["k1@acme", "k1@acme2", "k10@acme", "k2@acme"];
            let people = names.map(|name| name.parse::<Person>().unwrap());
            for person in &people {
                store.put(person, &label, vec![0; 5000].into()).await.unwrap();
            }
            store.erase(&people[0], Bytes::new()).await.unwrap();
            // As a node leaves it that dies before its second look for the marker.
            let late = store.values_of(&people[0]).join("late");
            store.objects.put(&late, "Jo".into()).await.unwrap();

            let counted = [("acme".into(), 4096 + 2 * 8192), ("acme2".into(), 8192)];
            assert_eq!(store.sweep().await.unwrap(), counted.into());
            assert_eq!(store.read(&late).await.unwrap(), None);
            for person in &people[1..] {
                assert!(store.get(person, &label).await.unwrap().is_some());
            }
        }
    }
}
