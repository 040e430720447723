//! `hopwire token`: who may call the cluster.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use hopwire_client::{Issued, Token};
use serde_json::json;

use crate::connection::Reporting;
use crate::exit;
use crate::output::{self, Table, say_json};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

impl Args {
    pub fn only_reads(&self) -> bool {
        matches!(self.action, Action::List { .. })
    }
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a token for each name, and print it this once
    Issue {
        /// A member is a firm. An auditor reads everything and sends nothing. A monitor reads only metrics
        #[arg(value_parser = ["member", "auditor", "monitor", "operator"])]
        role: String,
        /// A member's name is what programs know it by. A name may have several tokens
        #[arg(required = true)]
        names: Vec<String>,
        /// Such as 90days [default: never]
        #[arg(long, value_parser = hopwire_model::parse_span)]
        expires_in: Option<Duration>,
        #[command(flatten)]
        reporting: Reporting,
    },
    /// Show every token, without its secret
    List {
        #[command(flatten)]
        reporting: Reporting,
    },
    /// Bring a token's expiry forward, leaving its holder time to change to another
    Expire {
        id: String,
        /// Such as 1h
        #[arg(long = "in", default_value = "0s", value_parser = hopwire_model::parse_span)]
        grace: Duration,
        #[command(flatten)]
        reporting: Reporting,
    },
    /// End a token for good. Ten seconds later no node accepts it
    Revoke {
        id: String,
        #[command(flatten)]
        reporting: Reporting,
    },
}

pub async fn run(Args { action }: Args) -> Result<ExitCode> {
    match action {
        Action::Issue { role, names, expires_in, reporting } => {
            let issued = reporting.client()?.issue_tokens(&role, &names, expires_in).await;
            let issued = issued.map_err(|error| with_advice(error.into()))?;
            reporting.show_secrets(&issued)?;
            check_shown(&issued)
        }
        Action::List { reporting } => reporting.show_tokens(&reporting.client()?.tokens().await?),
        Action::Expire { id, grace, reporting } => {
            reporting.show_tokens(&[reporting.client()?.expire_token(&id, grace).await?])
        }
        Action::Revoke { id, reporting } => {
            reporting.show_tokens(&[reporting.client()?.revoke_token(&id).await?])
        }
    }?;
    Ok(ExitCode::SUCCESS)
}

fn with_advice(error: anyhow::Error) -> anyhow::Error {
    match exit::for_error(&error) == exit::UNKNOWN.into() {
        true => {
            error.context("`hopwire token list` may show new tokens that nobody has; revoke those")
        }
        false => error,
    }
}

/// A secret cannot be asked for again, so here even a closed pipe is a loss.
fn check_shown(issued: &[Issued]) -> Result<()> {
    let Some(loss) = output::loss() else { return Ok(()) };
    let ids: Vec<_> = issued.iter().map(|issued| issued.about.id.as_str()).collect();
    anyhow::bail!(
        "these tokens were issued, but not shown ({loss}); revoke them: {}",
        ids.join(" ")
    )
}

impl Reporting {
    /// A lone token is all of standard output, so that a shell can capture it.
    fn show_secrets(&self, issued: &[Issued]) -> Result<()> {
        match issued {
            _ if self.json => return say_json(&json!({"tokens": issued})),
            [Issued { token, about }] => {
                let Token { id, role, name, .. } = about;
                eprintln!("Token {id}, for the {role} {name}. It cannot be shown again:");
                say!("{token}");
            }
            _ => {
                let rows = issued.iter().map(|Issued { token, about }| {
                    [&about.id, &about.name, token].map(String::clone)
                });
                say!("{}", Table::new(["ID", "NAME", "TOKEN"], rows));
            }
        }
        Ok(())
    }

    fn show_tokens(&self, tokens: &[Token]) -> Result<()> {
        if self.json {
            return say_json(&json!({"tokens": tokens}));
        }
        let rows =
            tokens.iter().cloned().map(|Token { id, role, name, state, issued, expires }| {
                let issued = issued.unwrap_or_else(|| "at founding".into());
                [id, role, name, state, issued, expires.unwrap_or_else(|| "never".into())]
            });
        say!("{}", Table::new(["ID", "ROLE", "NAME", "STATE", "ISSUED", "EXPIRES"], rows));
        Ok(())
    }
}
