//! How an operator confirms, after reboots or a restore, where the cluster's history should end.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hopwire_backup::Backup;
use hopwire_client::Unconfirmed;
use hopwire_copier::Location;
use hopwire_machine::config::{ClusterConfig, ClusterId};
use hopwire_machine::{Downloads, clock};
use hopwire_model::{HistoryId, PublicId, Time, parse_system_time};
use hopwire_server::{BackupEnd, ClosureName, Confirmation, ReadBackup};

#[derive(clap::Args)]
#[group(id = "evidence")]
pub struct Args {
    /// After reboots or a restore have closed the cluster: the name of the closure, which `hopwire status` prints.
    /// Restart one node with it and --last-served. They are ignored at any other closure
    #[arg(long, value_name = "NAME", requires = "last_served")]
    closure: Option<ClosureName>,
    /// With --closure: the last history identifier that the cluster gave out, in an answer or at /v1/now, by records
    /// from outside its machines. You can give several. Disks that end earlier, or lack one, are refused. A change of tokens or
    /// programs counts as service too. A time such as 2031-05-17T12:00:00Z can refuse disks, but confirms them only with --accept-loss
    #[arg(long, value_name = "ID", requires = "closure")]
    last_served: Vec<String>,
    // Gains service without an identifier, or from a restore whose sources end early; there is no figure to measure.
    // Off because what was acknowledged can be lost. Turn it on when no record or source has more. See journal/naming-closures.md.
    /// With --last-served: go on by a time alone, or without a controller that is down, which can hide a loss of acknowledged transactions. At the first start
    /// of a restored cluster it can take a duration, and the cut may then be up to that long before --last-served
    #[arg(long, value_name = "DURATION", value_parser = hopwire_model::parse_span, requires = "last_served")]
    accept_loss: Option<Option<Duration>>,
    /// With --last-served: the folder or s3://BUCKET/PREFIX of a backup that followed the cluster. Disks that lack what it has
    /// are refused too. A backup alone confirms nothing, since the cluster may have served after it ends
    #[arg(long, value_name = "PLACE", requires = "last_served")]
    last_backup: Option<String>,
}

impl Args {
    pub fn confirmation(&self, config: &ClusterConfig) -> Result<Option<Confirmation>> {
        let points = self.last_served.iter().map(|text| read_point(text));
        let points = points.collect::<Result<Vec<_>>>()?;
        let Some((closure, last)) = self.closure.zip(points.iter().max()) else { return Ok(None) };
        let cluster = config.cluster_id;
        let backup = self.last_backup.clone().map(|place| -> ReadBackup {
            Arc::new(move || {
                let read = read_backup(&place, cluster);
                read.map_err(|error| format!("cannot use --last-backup {place}: {error:#}"))
            })
        });
        Ok(Some(Confirmation {
            closure,
            last_served: last.time,
            accepted_loss: self.accept_loss.map(Option::unwrap_or_default),
            identifiers: self.last_served.iter().filter_map(|it| read_identifier(it)).collect(),
            backup,
        }))
    }
}

fn read_identifier(text: &str) -> Option<PublicId> {
    hopwire_model::text::trimmed(text).parse().ok()
}

/// A time with no zone is refused, since a local time that is taken for UTC would let old disks pass.
fn read_point(text: &str) -> Result<HistoryId> {
    let text = hopwire_model::text::trimmed(text);
    // A date alone would mean its first moment, which old disks reach too.
    let time = parse_system_time(text).ok().filter(|_| text.contains(':')).map(clock::as_time);
    read_identifier(text).map(PublicId::unchecked).or(time.map(HistoryId::cut_at)).with_context(|| {
        format!("cannot use --last-served {text:?}; give a time with its zone, such as 2031-05-17T12:00:00Z, or a history identifier")
    })
}

fn read_backup(place: &str, cluster: ClusterId) -> Result<BackupEnd> {
    let location = Location::parse(place).map_err(anyhow::Error::msg)?;
    let backup = Backup::open_at(&location.open(Downloads::repeated("S3"))?)?;
    ensure!(backup.identity().cluster.0 == cluster.0, "it is a backup of another cluster");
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
pub fn explain(Unconfirmed { closure, restored, controller, refusal }: &Unconfirmed) -> String {
    let machines = controller.map_or("most of the directory's machines".into(), |it| {
        format!("all the machines of controller {it}")
    });
    let (cause, advice) = match restored {
        true => (
            "it was started from the folders of a restore, which cannot show whether they have served before".into(),
            "If the restore is known to lack its last moments, add `--accept-loss DURATION`.",
        ),
        false => (
            format!("{machines} have rebooted, and their disks may have gone back in time"),
            "If a backup followed the cluster, add `--last-backup PLACE`, so that the disks are checked against that too.",
        ),
    };
    let refusal = refusal.as_ref().map(|it| format!("\nIts history was REFUSED: {it}."));
    format!(
        "The cluster is CLOSED, since {cause}.
It serves nothing, and no token can open it. In records outside its machines, find the last history identifier that it
gave out, in an answer or at /v1/now. An operator's change, such as a revocation, counts as service too.
Then restart one node with `--closure {closure} --last-served ID`.
If your records have only a time, give that and `--accept-loss`, since a time can hide a loss.
{advice}{}",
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
