//! Reading objects, histories and receipts.

use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::client::escaped;
use crate::{Client, Entry, Error, Object, Outcome, Response};

/// Which part of a history to read. The default is its start, as of now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Page<'a> {
    /// Skips the entries up to this sequence number.
    pub after: u64,
    /// At most this many. The node has a limit of its own.
    pub limit: Option<u32>,
    /// The cut to read at.
    pub at: Option<&'a str>,
}

impl Client {
    /// An object at the cut `at`, or else at one that covers everything acknowledged so far.
    /// `None` if it does not exist there.
    pub async fn get(&self, object: &str, at: Option<&str>) -> Result<Option<Object>, Error> {
        let query = at.map(|at| format!("?at={}", escaped(at))).unwrap_or_default();
        let path = format!("/v1/objects/{}{query}", escaped(object));
        unless_absent(self.fetch(&path).await?.about(Some(object), None)?)
    }

    /// One page of an object's history. It is empty if the object was never created.
    pub async fn history_page(&self, object: &str, page: Page<'_>) -> Result<Vec<Entry>, Error> {
        #[derive(Deserialize)]
        struct Body {
            entries: Vec<Entry>,
        }
        let limit = page.limit.map(|limit| format!("&limit={limit}")).unwrap_or_default();
        let at = page.at.map(|at| format!("&at={}", escaped(at))).unwrap_or_default();
        let path =
            format!("/v1/objects/{}/history?after={}{limit}{at}", escaped(object), page.after);
        let body: Option<Body> =
            unless_absent(self.fetch(&path).await?.about(Some(object), None)?)?;
        Ok(body.map_or_else(Vec::new, |body| body.entries))
    }

    /// An object's whole history at the cut `at`, or else as of now.
    pub async fn history(&self, object: &str, at: Option<&str>) -> Result<Vec<Entry>, Error> {
        // Without one cut for every page, a busy object's history would never end.
        let at = match at {
            Some(at) => at.to_owned(),
            None => self.now().await?,
        };
        let mut entries: Vec<Entry> = Vec::new();
        loop {
            let after = entries.last().map_or(0, |entry| entry.seq);
            let page = Page { after, limit: Some(1000), at: Some(&at) };
            let more = self.history_page(object, page).await?;
            if more.is_empty() {
                return Ok(entries);
            }
            entries.extend(more);
        }
    }

    /// The stored answer to this caller's request with `key`: committed or refused.
    pub async fn receipt(&self, object: &str, key: &str) -> Result<Option<Outcome>, Error> {
        let path = format!("/v1/objects/{}/requests/{}", escaped(object), escaped(key));
        match self.fetch(&path).await?.about(Some(object), Some(key))? {
            refusal @ Response { status: 422, .. } => refusal.json().map(Some),
            response => unless_absent(response),
        }
    }

    /// A history identifier that covers everything acknowledged before the call.
    pub async fn now(&self) -> Result<String, Error> {
        #[derive(Deserialize)]
        struct Body {
            history_id: String,
        }
        Ok(self.fetch("/v1/now").await?.about(None, None)?.success()?.json::<Body>()?.history_id)
    }

    /// The controller that owns an object, whether or not the object exists.
    pub async fn owner(&self, object: &str) -> Result<u16, Error> {
        #[derive(Deserialize)]
        struct Body {
            controller: u16,
        }
        let path = format!("/v1/objects/{}/owner", escaped(object));
        Ok(self
            .fetch(&path)
            .await?
            .about(Some(object), None)?
            .success()?
            .json::<Body>()?
            .controller)
    }
}

fn unless_absent<T: DeserializeOwned>(response: Response) -> Result<Option<T>, Error> {
    match response.success() {
        Ok(found) => found.json().map(Some),
        // Any other 404, such as a proxy's or a misspelt kind's, must not pass for absence.
        Err(Error::Answered(problem)) if problem.code == "not_found" => Ok(None),
        Err(error) => Err(error),
    }
}
