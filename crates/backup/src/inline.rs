//! Copies of objects in a bucket's manifest. Its JSON lists them, and their contents follow that.
//! A reader takes each in place of whatever the bucket has under its name.

use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, Hash, Result};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Inline(Vec<Object>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Object {
    name: String,
    length: usize,
    hash: Hash,
    #[serde(skip)]
    contents: Bytes,
}

impl Inline {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn objects(&self) -> impl Iterator<Item = (String, Bytes)> {
        self.0.iter().map(|it| (it.name.clone(), it.contents.clone()))
    }

    /// Adds those of `other`'s objects that are wanted, unless it has an object of that name.
    pub fn borrow_from(&mut self, other: &Self, is_wanted: impl Fn(&str) -> bool) {
        for object in other.0.iter().filter(|it| is_wanted(&it.name)) {
            if self.0.iter().all(|own| own.name != object.name) {
                self.0.push(object.clone());
            }
        }
    }

    /// `rest` is what follows the JSON in the manifest at `path`.
    pub fn fill(&mut self, path: &Path, mut rest: Bytes) -> Result<()> {
        for object in &mut self.0 {
            object.contents = rest.split_to(object.length.min(rest.len()));
        }
        match rest.is_empty() && self.0.iter().all(|it| Hash::of(&it.contents) == it.hash) {
            true => Ok(()),
            false => Err(Error::damaged(path, "it does not match its checksum")),
        }
    }
}

impl<'a> FromIterator<(&'a String, &'a Bytes)> for Inline {
    fn from_iter<T: IntoIterator<Item = (&'a String, &'a Bytes)>>(objects: T) -> Self {
        let object = |(name, contents): (&String, &Bytes)| Object {
            name: name.clone(),
            length: contents.len(),
            hash: Hash::of(contents),
            contents: contents.clone(),
        };
        Self(objects.into_iter().map(object).collect())
    }
}
