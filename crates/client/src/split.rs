//! Splitting a controller.

use std::time::Duration;

use http::Method;
use serde::Deserialize;
use serde_json::json;

use crate::{Client, Error, Group, Split};

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A split that the directory has ordered.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct SplitOrder {
    /// Of which controller, and into which.
    #[serde(flatten)]
    pub split: Split,
    /// The first placement that is sure to have it.
    version: u64,
}

impl Client {
    /// Orders a split at the key `at`, or else at the median of the recent load. No copy of the
    /// request splits again, however late it arrives.
    pub async fn split(&self, controller: u16, at: Option<&str>) -> Result<SplitOrder, Error> {
        let (path, body) = (format!("/v1/controllers/{controller}/split"), json!({"at": at}));
        self.replace(Method::POST, &path, body.to_string().into()).await?.success()?.json()
    }

    /// Waits until the order has ended. Returns the child, unless the parent has given up.
    pub async fn await_split(&self, order: SplitOrder) -> Result<Option<Group>, Error> {
        loop {
            let map = self.placement().await?;
            if map.version >= order.version && !map.splits.contains(&order.split) {
                return Ok(map.controllers.into_iter().find(|it| it.id == Some(order.split.child)));
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}
