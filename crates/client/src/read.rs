//! Reading objects, histories and receipts.

use std::collections::VecDeque;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio_util::task::AbortOnDropHandle;

use crate::client::escaped;
use crate::feed::lost;
use crate::{Client, Entry, Error, Object, Outcome, Response};

const PAGE_ENTRIES: usize = 1000;
/// So many of the usual size are within what a node loads for one caller at a time.
const PAGES_AT_ONCE: usize = 8;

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

    /// An object's last entry at a cut, or the lack of one, still encoded. For auditors and operators.
    pub async fn encoded_entry(&self, object: &str, at: &str) -> Result<bytes::Bytes, Error> {
        let path = format!("/v1/objects/{}?encoded=true&at={}", escaped(object), escaped(at));
        Ok(self.fetch(&path).await?.success()?.body)
    }

    /// One page of an object's history. It is empty if the object was never created.
    pub async fn history_page(&self, object: &str, page: Page<'_>) -> Result<Vec<Entry>, Error> {
        self.history_page_between(object, None, None, page).await
    }

    /// The same, with only the entries from one date or time, and before another.
    pub async fn history_page_between(
        &self,
        object: &str,
        from: Option<&str>,
        to: Option<&str>,
        page: Page<'_>,
    ) -> Result<Vec<Entry>, Error> {
        #[derive(Deserialize)]
        struct Body {
            entries: Vec<Entry>,
        }
        let limit = page.limit.map(|limit| format!("&limit={limit}")).unwrap_or_default();
        let cuts = [("at", page.at), ("from", from), ("to", to)].into_iter();
        let cuts: String =
            cuts.filter_map(|(name, it)| Some(format!("&{name}={}", escaped(it?)))).collect();
        let path =
            format!("/v1/objects/{}/history?after={}{limit}{cuts}", escaped(object), page.after);
        let body: Option<Body> =
            unless_absent(self.fetch(&path).await?.about(Some(object), None)?)?;
        Ok(body.map_or_else(Vec::new, |body| body.entries))
    }

    /// An object's whole history at the cut `at`, or else as of now.
    pub async fn history(&self, object: &str, at: Option<&str>) -> Result<Vec<Entry>, Error> {
        self.history_between(object, None, None, Page { at, ..Page::default() }).await
    }

    /// All of a history that [`Self::history_page_between`] would page through, up to `part.limit`
    /// entries. Entries are numbered without gaps, so several pages are asked for at a time.
    pub async fn history_between(
        &self,
        object: &str,
        from: Option<&str>,
        to: Option<&str>,
        part: Page<'_>,
    ) -> Result<Vec<Entry>, Error> {
        // Without one cut for every page, a busy object's history would never end.
        let at = match part.at {
            Some(at) => at.to_owned(),
            None => self.now().await?,
        };
        let limit = part.limit.map_or(usize::MAX, |limit| limit as usize);
        let ask = |after: u64| {
            let (client, object, at) = (self.clone(), object.to_owned(), at.clone());
            let (from, to) = (from.map(String::from), to.map(String::from));
            let page = tokio::spawn(async move {
                let limit = Some(limit.min(PAGE_ENTRIES) as u32);
                let page = Page { after, limit, at: Some(&at) };
                client.history_page_between(&object, from.as_deref(), to.as_deref(), page).await
            });
            (after, AbortOnDropHandle::new(page))
        };
        let (mut entries, mut last) = (Vec::<Entry>::new(), part.after);
        let (mut pages, mut pages_read) = (VecDeque::from([ask(last)]), 0);
        while entries.len() < limit
            && let Some((_, page)) = pages.pop_front()
        {
            let page = page.await.map_err(lost)??;
            let Some(end) = page.last().map(|entry| entry.seq) else { break };
            let length = page.len();
            entries.extend(page);
            (last, pages_read) = (end, pages_read + 1);
            // The guesses were wrong if a page was short, or passed over another member's entries.
            if pages.front().is_some_and(|(after, _)| *after != last) {
                (pages, pages_read) = (VecDeque::new(), 1);
            }
            let pages_left = limit.saturating_sub(entries.len()).div_ceil(length);
            while pages.len() < (2 * pages_read - 1).min(PAGES_AT_ONCE).min(pages_left) {
                pages.push_back(ask(pages.back().map_or(last, |it| it.0 + length as u64)));
            }
        }
        entries.truncate(limit);
        Ok(entries)
    }

    /// The stored answer to this caller's request with `key`: committed or refused. `None` if it has
    /// not settled so far, or its key is forgotten. For another caller's, use [`Self::receipt_of`].
    pub async fn receipt(&self, object: &str, key: &str) -> Result<Option<Outcome>, Error> {
        self.look_up_receipt(object, key, None).await
    }

    /// The same for a request of the caller with this role, such as `member`, and this name. Only
    /// operators and auditors may name another caller than themselves.
    pub async fn receipt_of(
        &self,
        role: &str,
        caller: &str,
        object: &str,
        key: &str,
    ) -> Result<Option<Outcome>, Error> {
        self.look_up_receipt(object, key, Some((role, caller))).await
    }

    async fn look_up_receipt(
        &self,
        object: &str,
        key: &str,
        owner: Option<(&str, &str)>,
    ) -> Result<Option<Outcome>, Error> {
        match self.fetch_receipt(object, key, owner).await?.about(Some(object), Some(key))? {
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

    /// The cluster's time, in milliseconds since 1970.
    pub async fn milliseconds(&self) -> Result<u64, Error> {
        #[derive(Deserialize)]
        struct Body {
            milliseconds: u64,
        }
        Ok(self.fetch("/v1/now").await?.success()?.json::<Body>()?.milliseconds)
    }

    /// `kind:~MILLISECONDS-name`, dated now. It can be created only within an hour, and so the
    /// cluster need not remember it for ever once it is destroyed. `name` may end in `@home`.
    ///
    /// This asks the cluster for its time. To make many, ask once, and use [`dated_id`].
    pub async fn dated_id(&self, kind: &str, name: &str) -> Result<String, Error> {
        Ok(dated_id(kind, self.milliseconds().await?, name))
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

/// `kind:~MILLISECONDS-name`. See [`Client::dated_id`].
pub fn dated_id(kind: &str, milliseconds: u64, name: &str) -> String {
    format!("{kind}:~{milliseconds}-{name}")
}

pub(crate) fn unless_absent<T: DeserializeOwned>(response: Response) -> Result<Option<T>, Error> {
    match response.success() {
        Ok(found) => found.json().map(Some),
        // Any other 404, such as a proxy's or a misspelt kind's, must not pass for absence.
        Err(Error::Answered(problem)) if problem.code == "not_found" => Ok(None),
        Err(error) => Err(error),
    }
}
