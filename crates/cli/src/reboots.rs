//! How an operator confirms, after reboots, where the cluster's history should end.

use anyhow::{Context, Result, ensure};
use hopwire_backup::Backup;
use hopwire_client::Unconfirmed;
use hopwire_copier::Location;
use hopwire_machine::config::ClusterConfig;
use hopwire_machine::{Downloads, clock};
use hopwire_model::{HistoryId, PublicId, Time, parse_system_time};
use hopwire_server::{BackupEnd, Confirmation};

#[derive(clap::Args)]
#[group(id = "evidence")]
pub struct Args {
    /// After reboots have closed the cluster: when it last served, by records from outside its machines. Give a time such as
    /// 2031-05-17T12:00:00Z, or the identifier of the last transaction that it answered, or several of those.
    /// Disks that end earlier, or lack one, are refused. A change of tokens or programs counts as service too.
    /// Restart one node with it. Ignored at the first start after a reboot, or if the last start had it too
    #[arg(long, value_name = "TIME")]
    last_served: Vec<String>,
    /// With --last-served: the folder or s3://BUCKET/PREFIX of a backup that followed the cluster. Disks that lack what it has
    /// are refused too. A backup alone confirms nothing, since the cluster may have served after it ends
    #[arg(long, value_name = "PLACE", requires = "last_served")]
    last_backup: Option<String>,
}

impl Args {
    pub fn confirmation(&self, config: &ClusterConfig) -> Result<Option<Confirmation>> {
        let points = self.last_served.iter().map(|text| read_point(text));
        let points = points.collect::<Result<Vec<_>>>()?;
        let Some(last) = points.iter().max() else { return Ok(None) };
        let mut flags = format!("--last-served {}", self.last_served.join(" --last-served "));
        let mut backup = None;
        if let Some(place) = &self.last_backup {
            let flag = format!("--last-backup {place}");
            let end = read_backup(place, config).with_context(|| format!("cannot use {flag}"))?;
            (flags, backup) = (format!("{flags} {flag}"), Some(end));
        }
        Ok(Some(Confirmation {
            flags,
            last_served: last.time,
            transactions: points
                .into_iter()
                .filter(|&it| it != HistoryId::cut_at(it.time))
                .collect(),
            backup,
        }))
    }
}

/// A time with no zone is refused, since a local time that is taken for UTC would let old disks pass.
fn read_point(text: &str) -> Result<HistoryId> {
    let text = hopwire_model::text::trimmed(text);
    let identifier = text.parse::<PublicId>().ok().map(|it| it.unchecked());
    // A date alone would mean its first moment, which old disks reach too.
    let time = parse_system_time(text).ok().filter(|_| text.contains(':')).map(clock::as_time);
    identifier.or(time.map(HistoryId::cut_at)).with_context(|| {
        format!("cannot use --last-served {text:?}; give a time with its zone, such as 2031-05-17T12:00:00Z, or a history identifier")
    })
}

fn read_backup(place: &str, config: &ClusterConfig) -> Result<BackupEnd> {
    let location = Location::parse(place).map_err(anyhow::Error::msg)?;
    let backup = Backup::open_at(&location.open(Downloads::repeated("S3"))?)?;
    ensure!(
        backup.identity().cluster.0 == config.cluster_id.0,
        "it is a backup of another cluster"
    );
    let reach = backup.ranges().iter().map(|range| Time(range.complete_through.time())).max();
    Ok(BackupEnd {
        time: reach.unwrap_or_default(),
        landmark: backup
            .landmark()
            .map(|it| it.0.parse())
            .transpose()
            .map_err(anyhow::Error::msg)?,
    })
}

/// What the operator is to do.
pub fn explain(Unconfirmed { controller, refusal }: &Unconfirmed) -> String {
    let machines = controller.map_or("most of the directory's machines".into(), |it| {
        format!("all the machines of controller {it}")
    });
    let refusal = refusal.as_ref().map(|it| format!("\nThe last confirmation was REFUSED: {it}."));
    format!(
        "The cluster is CLOSED, since {machines} have rebooted, and their disks may have gone back in time.
It serves nothing, and no token can open it. Find out when it last served, from records outside its machines. An operator's
change, such as a revocation, counts as service too. Then restart one node with `--last-served TIME`.
If a backup followed the cluster, add `--last-backup PLACE`, so that the disks are checked against that too.{}",
        refusal.unwrap_or_default()
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_needs_its_zone_and_may_have_any() {
        let noon = HistoryId::cut_at(Time(1_936_785_600_000_000_000));
        for text in
            ["2031-05-17T12:00:00Z", "2031-05-17 07:00:00-05:00", " 2031-05-17T12:00:00.000000Z\n"]
        {
            assert_eq!(read_point(text).unwrap(), noon);
        }
        for text in ["2031-05-17T12:00:00", "2031-05-17", "now", ""] {
            assert!(read_point(text).is_err());
        }
    }
}
