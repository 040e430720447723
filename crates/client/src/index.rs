//! Paging through an index.

use std::fmt::Write;

use serde_json::Value;

use crate::client::escaped;
use crate::{Client, Cursor, Error, ListPage};

/// Which of an index's objects to list. The default is all of them, which no member may ask for.
#[derive(Clone, Debug, Default)]
pub struct Search {
    /// The values of the index's first fields. A member gives its own name first.
    pub is: Vec<Value>,
    /// The least value of the next field.
    pub from: Option<Value>,
    /// The next field is below this.
    pub to: Option<Value>,
    /// Highest first.
    pub descending: bool,
    /// Only objects whose ids end in `@` and this. Then only that home's controllers need be up.
    pub home: Option<String>,
}

impl Client {
    /// A page of the objects of `kind`, in the order of one of its indexes. A cursor's `after` never
    /// expires, and its `at` lasts a minute.
    pub async fn page(
        &self,
        kind: &str,
        index: &str,
        search: &Search,
        cursor: Cursor<'_>,
    ) -> Result<ListPage, Error> {
        let mut path = format!("/v1/kinds/{}/objects?index={}", escaped(kind), escaped(index));
        for (name, value) in [
            ("is", Some(Value::from(&search.is[..]).to_string())),
            ("from", search.from.as_ref().map(Value::to_string)),
            ("to", search.to.as_ref().map(Value::to_string)),
            ("order", search.descending.then(|| "desc".into())),
            ("home", search.home.clone()),
        ] {
            value.map(|value| write!(path, "&{name}={}", escaped(&value)));
        }
        self.fetch(&format!("{path}&{}", cursor.query())).await?.success()?.json()
    }
}
