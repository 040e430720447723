//! `hopwire quota`: how much a member may use.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::Result;
use bytesize::ByteSize;
use hopwire_client::{QuotaList, Quotas};

use crate::connection::Reporting;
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
    /// Show the quotas, and what each member has stored
    List {
        #[command(flatten)]
        reporting: Reporting,
    },
    /// Change some of a member's quotas. All but storage hold on each node by itself
    Set {
        /// [default: all members]
        member: Option<String>,
        #[command(flatten)]
        changes: Changes,
        #[command(flatten)]
        reporting: Reporting,
    },
    /// Give a member the default quotas again
    Reset {
        /// [default: make the built-in quotas the default again]
        member: Option<String>,
        #[command(flatten)]
        reporting: Reporting,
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
    /// For all the history that it ever adds, in the whole cluster, such as 500GiB
    #[arg(long)]
    storage: Option<ByteSize>,
}

pub async fn run(Args { action }: Args) -> Result<ExitCode> {
    let (Action::List { reporting }
    | Action::Set { reporting, .. }
    | Action::Reset { reporting, .. }) = &action;
    let client = reporting.client()?;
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
    if reporting.json {
        say_json(&list)?;
    } else {
        say!("{}", table(&list, matches!(action, Action::List { .. })));
    }
    Ok(ExitCode::SUCCESS)
}

impl Changes {
    fn over(&self, before: Quotas) -> Quotas {
        Quotas {
            fuel_per_second: self.fuel.or(before.fuel_per_second),
            memory_bytes: self.memory.map(|size| size.0).or(before.memory_bytes),
            connections: self.connections.or(before.connections),
            storage_bytes: self.storage.map(|size| size.0).or(before.storage_bytes),
        }
    }
}

/// Members with no quotas of their own may be thousands, and are shown only if `is_whole`.
fn table(QuotaList { default, members, stored_bytes, .. }: &QuotaList, is_whole: bool) -> Table<6> {
    let size = |bytes| ByteSize(bytes).to_string();
    let row = |name: &str, quotas: &Quotas, unset: &str, stored| {
        let cells = [
            Some(name.into()),
            quotas.fuel_per_second.map(|fuel| fuel.to_string()),
            quotas.memory_bytes.map(size),
            quotas.connections.map(|count| count.to_string()),
            quotas.storage_bytes.map(size),
            Some(stored),
        ];
        cells.map(|cell| cell.unwrap_or_else(|| unset.into()))
    };
    let names = BTreeSet::from_iter(members.keys().chain(stored_bytes.keys().filter(|_| is_whole)));
    let rows = names.into_iter().map(|name| {
        let stored = size(stored_bytes.get(name).copied().unwrap_or(0));
        row(name, &members.get(name).copied().unwrap_or_default(), "default", stored)
    });
    Table::new(
        ["MEMBER", "FUEL A SECOND", "MEMORY", "CONNECTIONS", "STORAGE", "STORED"],
        [row("(default)", default, "unlimited", String::new())].into_iter().chain(rows),
    )
}
