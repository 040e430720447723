//! One connection, with its statements prepared.

use anyhow::Result;
use futures_util::future::try_join_all;
use tokio::time::error::Elapsed;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Row, Statement};

use crate::cluster::connect;

/// The error code that the schema's `refuse` raises.
const REFUSED: &str = "TH001";

#[derive(Clone, Copy, Debug)]
pub enum Procedure {
    QuoteAccount,
    QuoteOrder,
    Offer,
    Earn,
    Buy,
    Deliver,
    Guarantee,
    Vouch,
    RequireCustody,
}

/// In the order of [`Procedure`].
const STATEMENTS: [&str; 9] = [
    "select commission, levy, instrument from terms where account = $1",
    "select commission, levy, instrument, seller, quantity, price
     from resting_order join terms on account = seller where id = $1",
    "select offer($1, $2, $3, $4, $5, $6, $7, $8)",
    "select earn($1, $2, $3, $4, $5, $6)",
    "select buy($1, $2, $3, $4, $5, $6)",
    "select deliver($1, $2, $3, $4, $5, $6, $7)",
    "select guarantee($1, $2, $3, $4)",
    "select vouch($1, $2)",
    "select require_custody($1)",
];

/// Why an attempt did not commit.
#[derive(Debug)]
pub enum Failure {
    /// By Tallyhall's rules, with this code.
    Refused(String),
    /// It waited too long, or its quote was old. Another attempt may do.
    Contended,
    /// A server or a connection failed, which voids the run.
    Broken(String),
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Self {
        let Some(error) = error.as_db_error() else { return Self::Broken(error.to_string()) };
        match (error.code(), error.message()) {
            (&SqlState::LOCK_NOT_AVAILABLE, _) | (_, "stale_quote") => Self::Contended,
            (state, code) if state.code() == REFUSED => Self::Refused(code.into()),
            _ => Self::Broken(error.to_string()),
        }
    }
}

impl From<Elapsed> for Failure {
    fn from(_: Elapsed) -> Self {
        Self::Contended
    }
}

/// A request is sent when its future is first polled, so futures that are joined are pipelined.
pub struct Session {
    client: Client,
    statements: Vec<Statement>,
}

impl Session {
    pub async fn open(port: u16, options: &str) -> Result<Self> {
        let client = connect(port, options).await?;
        let statements = try_join_all(STATEMENTS.map(|text| client.prepare(text))).await?;
        Ok(Self { client, statements })
    }

    pub async fn call(
        &self,
        procedure: Procedure,
        arguments: &[Option<i64>],
    ) -> Result<Option<Row>, Failure> {
        let arguments: Vec<_> = arguments.iter().map(|argument| argument as _).collect();
        Ok(self.client.query_opt(&self.statements[procedure as usize], &arguments).await?)
    }

    pub async fn command(&self, text: &str) -> Result<(), Failure> {
        Ok(self.client.batch_execute(text).await?)
    }
}
