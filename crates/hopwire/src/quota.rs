//! `hopwire quota`: how much of each node a member may use.

use std::process::ExitCode;

use anyhow::Result;
use bytesize::ByteSize;
use hopwire_client::{QuotaList, Quotas};

use crate::connection::Connection;
use crate::output::{Table, say_json};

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
    /// Show the default quotas, and those of members that have their own
    List {
        #[command(flatten)]
        shared: Shared,
    },
    /// Change some of a member's quotas. Each holds on each node by itself
    Set {
        /// [default: all members]
        member: Option<String>,
        #[command(flatten)]
        changes: Changes,
        #[command(flatten)]
        shared: Shared,
    },
    /// Give a member the default quotas again
    Reset {
        /// [default: make the built-in quotas the default again]
        member: Option<String>,
        #[command(flatten)]
        shared: Shared,
    },
}

#[derive(clap::Args)]
#[group(required = true)]
struct Changes {
    /// Fuel a second, for programs and for the bytes that they send on and store
    #[arg(long)]
    fuel: Option<u64>,
    /// For open requests and unread answers, such as 16MiB
    #[arg(long)]
    memory: Option<ByteSize>,
    /// Open at once
    #[arg(long)]
    connections: Option<u64>,
}

#[derive(clap::Args)]
struct Shared {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { action }: Args) -> Result<ExitCode> {
    let (Action::List { shared } | Action::Set { shared, .. } | Action::Reset { shared, .. }) =
        &action;
    let client = shared.connection.client()?;
    let list = match &action {
        Action::List { .. } => client.quotas().await?,
        Action::Set { member, changes, .. } => {
            let client = client.as_of_now().await?;
            let QuotaList { all, members, .. } = client.quotas().await?;
            let before = member.as_ref().map_or(Some(all), |member| members.get(member).copied());
            client.set_quotas(member.as_deref(), changes.over(before.unwrap_or_default())).await?
        }
        Action::Reset { member, .. } => {
            client.set_quotas(member.as_deref(), Quotas::default()).await?
        }
    };
    if shared.json {
        say_json(&list)?;
    } else {
        say!("{}", table(&list));
    }
    Ok(ExitCode::SUCCESS)
}

impl Changes {
    fn over(&self, before: Quotas) -> Quotas {
        Quotas {
            fuel_per_second: self.fuel.or(before.fuel_per_second),
            memory_bytes: self.memory.map(|size| size.0).or(before.memory_bytes),
            connections: self.connections.or(before.connections),
        }
    }
}

fn table(QuotaList { default, members, .. }: &QuotaList) -> Table<4> {
    let members = members.iter().map(|(name, quotas)| (name.as_str(), quotas));
    let rows = [("(default)", default)].into_iter().chain(members).map(|(name, quotas)| {
        let cells = [
            Some(name.into()),
            quotas.fuel_per_second.map(|fuel| fuel.to_string()),
            quotas.memory_bytes.map(|bytes| ByteSize(bytes).to_string()),
            quotas.connections.map(|count| count.to_string()),
        ];
        cells.map(|cell| cell.unwrap_or_else(|| "default".into()))
    });
    Table::new(["MEMBER", "FUEL A SECOND", "MEMORY", "CONNECTIONS"], rows)
}
