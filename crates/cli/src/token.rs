//! `hopwire token`: who may call the cluster.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use hopwire_client::{Issued, Token, TokenOptions};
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
        /// Such as 90days [default: never, or with the scoped token that issues it]
        #[arg(long, value_parser = hopwire_model::parse_span)]
        expires_in: Option<Duration>,
        /// Allow only these, with commas between [default: all that the role allows]
        ///
        /// The scopes are send, send:KIND, send:KIND.MESSAGE, read, read:KIND, list, list:KIND, changes,
        /// audit, backup, status, operate, deploy and tokens. A token with `tokens` can issue 20 narrower
        /// ones under its own name
        #[arg(long, value_name = "SCOPES", value_delimiter = ',')]
        may: Option<Vec<String>>,
        /// The person or system that will hold it, by an opaque id, which is kept for good
        #[arg(long, value_name = "ID")]
        subject: Option<String>,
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
    /// End a token for good, with those that it issued. Ten seconds later no node accepts it
    Revoke {
        id: String,
        #[command(flatten)]
        reporting: Reporting,
    },
}

pub async fn run(Args { action }: Args) -> Result<ExitCode> {
    match action {
        Action::Issue { role, names, expires_in, may, subject, reporting } => {
            let options = TokenOptions { lifetime: expires_in, may, subject };
            let issued = reporting.client()?.issue_tokens_with(&role, &names, &options).await;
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
        let row = |Token { id, role, name, state, issued, expires, may, subject, parent }| {
            let issued = issued.unwrap_or_else(|| "at founding".into());
            let expires = expires.unwrap_or_else(|| "never".into());
            let [subject, parent] = [subject, parent].map(|it| it.unwrap_or_else(|| "-".into()));
            let may = may.map_or("all".into(), |scopes: Vec<_>| scopes.join(","));
            [id, role, name, state, issued, expires, subject, parent, may]
        };
        let headings =
            ["ID", "ROLE", "NAME", "STATE", "ISSUED", "EXPIRES", "SUBJECT", "PARENT", "MAY"];
        say!("{}", Table::new(headings, tokens.iter().cloned().map(row)));
        Ok(())
    }
}
