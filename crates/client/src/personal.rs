//! Personal data, which is kept outside the record so that it can be erased.

use bytes::Bytes;
use http::Method;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::client::escaped;
use crate::read::unless_absent;
use crate::{Client, Error};

/// From [`Client::personal`]. A person is `NAME@FIRM`, and a member may leave out its own firm.
pub struct Personal<'a>(&'a Client);

/// What an erasure did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erased {
    /// `NAME@FIRM`.
    pub person: String,
    /// How many values it deleted. An earlier try of it may have deleted others.
    pub deleted: u64,
}

impl Client {
    /// For storing, reading and erasing personal data.
    pub fn personal(&self) -> Personal<'_> {
        Personal(self)
    }
}

impl Personal<'_> {
    /// Stores a value, and returns the reference to give a program. Repeating it returns the same.
    /// `readers` are the other members that may read it.
    pub async fn put(
        &self,
        person: &str,
        label: &str,
        value: &impl Serialize,
        readers: &[&str],
    ) -> Result<String, Error> {
        #[derive(Serialize)]
        struct Upload<'a, T> {
            value: T,
            readers: &'a [&'a str],
        }
        #[derive(Deserialize)]
        struct Uploaded {
            reference: String,
        }
        let path = format!("/v1/personal/{}/{}", escaped(person), escaped(label));
        let answer: Uploaded =
            self.0.command(Method::PUT, &path, &Upload { value, readers }).await?;
        Ok(answer.reference)
    }

    /// The value behind a reference. `None` if it was erased, or is not for this caller.
    pub async fn get<T: DeserializeOwned>(&self, reference: &str) -> Result<Option<T>, Error> {
        #[derive(Deserialize)]
        struct Resolved<T> {
            value: T,
        }
        let parts = reference.strip_prefix("personal:").map(|rest| Vec::from_iter(rest.split('/')));
        let Some([person, label, hash]) = parts.as_deref() else {
            return Err(Error::InvalidText("reference"));
        };
        let path = format!("/v1/personal/{}/{}/{}", escaped(person), escaped(label), escaped(hash));
        let found: Option<Resolved<T>> = unless_absent(self.0.fetch(&path).await?)?;
        Ok(found.map(|it| it.value))
    }

    /// Deletes all of a person's values for good. No more can be stored under that name.
    pub async fn erase(&self, person: &str) -> Result<Erased, Error> {
        let path = format!("/v1/personal/{}", escaped(person));
        self.0.request_patiently(Method::DELETE, &path, Bytes::new()).await?.success()?.json()
    }
}
