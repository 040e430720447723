//! Folders of `FORMAT` 12 and 16, which have a reader of their own. Each controller is one share.

use std::collections::BTreeSet;
use std::path::PathBuf;

use hopwire_backup::{Id, KeyRange};
use hopwire_format12::item::{self, Stamp};
use hopwire_format12::{Cluster, Controller, Doubt, Range};
use hopwire_model::encoding::encode;
use hopwire_model::{Item, Layout, Record, Retentions, Time};

use super::{Disks, History, Holding, Pages, Settled, Share, Votes};
use crate::Result;
use crate::transactions::decode;

struct Rows(Range, PathBuf);

pub fn open(given: &[PathBuf], salvage: bool) -> Result<Disks> {
    let mut cluster = Cluster::open(given, salvage)?;
    let holding = |it: &Controller| Holding {
        path: it.path.clone(),
        seems_whole: it.seems_whole,
        surely_complete_through: it.surely_complete_through(),
        at_most_complete_through: it.at_most_complete_through(),
        expiry: it.expiry(),
        retentions: retentions(it),
    };
    let shares = (0..).zip(&cluster.controllers).map(|(number, controller)| Share {
        controller: number,
        keys: KeyRange { first: number.into(), last: number.into() },
        disk: controller.as_ref().map(holding),
    });
    let path = cluster.paths().next().expect("there is a disk").into();
    // Nothing in these folders tells them from a file system's snapshot of a cluster that went on.
    let possible_copy = cluster.paths().next().map(Into::into);
    Ok(Disks {
        identity: cluster.identity(),
        path,
        possible_copy,
        unconfirmed_above: None,
        shares: shares.collect(),
        catalogs: std::mem::take(&mut cluster.catalogs).into_iter().map(Into::into).collect(),
        has_current_directory: cluster.has_current_directory,
        has_whole_directory: cluster.has_newest_catalog(),
        suspends_tokens: false,
        time_ceiling: cluster.time_ceiling,
        last_deployment: cluster.last_deployment(),
        accepted_losses_through: cluster.accepted_losses_through(),
        format12_through: Id::MAX,
        layout: if cluster.placement() == "homed" { Layout::Homed } else { Layout::Spread },
        founding_tokens: cluster.founding_token().into_iter().collect(),
        are_settings_noted: false,
        receipt_retention: cluster.receipt_retention(),
        dated_id_window: None,
        used_tls: cluster.used_tls(),
        is_for_rehearsal: cluster.is_for_rehearsal(),
        damage: std::mem::take(&mut cluster.damage),
        votes: Box::new(cluster),
    })
}

impl Votes for Cluster {
    fn lacking(&self, short: &BTreeSet<usize>) -> BTreeSet<usize> {
        self.lacking_votes(&numbers(short)).into_iter().map(usize::from).collect()
    }

    fn settle(&self, short: &BTreeSet<usize>) -> Result<Vec<Option<Settled>>> {
        let settled = |(range, controller): (Option<Range>, &Option<Controller>)| {
            let (range, path) = (range?, controller.as_ref()?.path.clone());
            Some(Settled {
                complete_through: range.complete_through,
                newest_time: range.newest_time,
                doubts: range.doubts.iter().filter_map(doubt).collect(),
                history: Box::new(Rows(range, path)),
            })
        };
        let ranges = Cluster::settle(self, &numbers(short));
        Ok(ranges.into_iter().zip(&self.controllers).map(settled).collect())
    }
}

impl History for Rows {
    fn pages(&self, after: Id) -> Pages {
        let path = self.1.clone();
        Box::new(self.0.pages(after).map(move |rows| decode(rows?, item::ENCODING, &path)))
    }

    fn bytes(&self, after: Id) -> u64 {
        self.0.bytes(after)
    }
}

fn retentions(controller: &Controller) -> Retentions {
    let mut all = Retentions::default();
    all.extend(controller.retentions().map(|(retention, before)| (retention, Time(before))));
    all
}

fn numbers(shares: &BTreeSet<usize>) -> BTreeSet<u16> {
    shares.iter().map(|&share| share as u16).collect()
}

fn doubt(Doubt { id, record }: &Doubt) -> Option<(Id, Record)> {
    let encoded = encode(&item::Item::Record(Stamp::default(), record.clone()));
    match hopwire_rules12::item::decode(&encoded)? {
        Item::Record(_, record) => Some((*id, record)),
        Item::Entry(..) => None,
    }
}
