//! Does a restore's pass over a backup ahead of time, from the last base to a new one.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use hopwire_local::Shape;
use hopwire_machine::config::ArchiveUrl;
use hopwire_model::{ControllerId, DATED_ID_WINDOW_DEFAULT, PublicId};
use hopwire_storage::{Image, Options, folder_name};

use crate::base::{Base, Bases, ControllerBase, Series, last_transactions};
use crate::lists::Lists;
use crate::restoring::{Posters, Programs};
use crate::terms::{history_id, id_of};
use crate::writer::{Filling, NewStore, store_options};
use crate::{Cut, Error, Progress, Result};

/// Of older files, a run reads back at least this much, and otherwise as much as the history that it adds.
const SCRUB_BYTES_MIN: u64 = 1 << 30;

pub struct Preparation<'a> {
    pub archive: &'a ArchiveUrl,
    /// An empty folder, for the stores while they are filled.
    pub scratch: &'a Path,
    /// To begin at the beginning of history, whatever bases there are.
    pub afresh: bool,
}

/// The archive's latest base.
pub struct Standing {
    pub through: PublicId,
    pub transactions: u64,
    /// How many of those this run has added.
    pub added: u64,
    pub controllers: usize,
}

/// `cut` is of a backup alone. `watch` is as for [`crate::restore`]. An error changes no base, but a
/// damaged file has all of them refused from then on.
pub fn prepare(
    cut: &Cut,
    Preparation { archive, scratch, afresh }: Preparation,
    watch: impl FnMut(Progress) -> ControlFlow<()>,
) -> Result<Standing> {
    let bases = Bases::open(cut, archive)?;
    let dated_id_window = cut.sources.settings().dated_id_window.unwrap_or(DATED_ID_WINDOW_DEFAULT);
    let latest = if afresh { None } else { bases.find(cut, hopwire_backup::Id::MAX)? };
    latest.iter().try_for_each(|it| it.check_window(dated_id_window))?;
    let series = latest.as_ref().map(|it| it.series);
    if series.is_none() {
        bases.create()?;
    }
    let (previous, base) = latest.map(|it| (it.link, it.base)).unzip();
    let mut base = base.unwrap_or_else(|| Base { dated_id_window, ..Base::default() });
    let before = base.progress.transactions;
    if id_of(base.through) < cut.at {
        let advanced =
            advance(cut, &base, (&bases, series), scratch, watch).map_err(|error| match error {
                Error::NewDisk(cause) => Error::Scratch(cause),
                other => other,
            });
        base = Base { previous, ..advanced? };
        bases.publish(&base, series)?;
    }
    Ok(Standing {
        through: cut.publish(id_of(base.through)),
        transactions: base.progress.transactions,
        added: base.progress.transactions - before,
        controllers: base.controllers.len(),
    })
}

fn advance(
    cut: &Cut,
    base: &Base,
    (bases, series): (&Bases, Option<Series>),
    scratch: &Path,
    mut watch: impl FnMut(Progress) -> ControlFlow<()>,
) -> Result<Base> {
    let mut filling = begin(cut, base, bases, scratch)?;
    let (mut lists, mut posters) = (Lists::new(scratch.into(), &base.halves), Posters::at(base));
    let mut programs = Programs::new(cut.sources.catalog.clone(), Vec::new());
    let mut progress = Progress { bytes_in_all: cut.bytes(), ..base.progress };
    for transaction in cut.transactions(id_of(base.through)) {
        let transaction = transaction?;
        if transaction.id > cut.at {
            break;
        }
        progress.add(&transaction, &mut watch)?;
        // Below a backup's cut, a transaction that is half done was so in the old cluster too.
        if !transaction.is_whole() {
            lists.add_half(cut.publish(transaction.id), &transaction)?;
        }
        programs.module_of(&transaction)?;
        let payer = posters.payer_of(&transaction);
        filling.put(transaction, payer)?;
    }
    let read = |file: &Path| fs::read_to_string(file).map_err(Error::writing(file));
    let halves = lists.finish()?.1.map(|halves| read(&halves.file)).transpose()?;
    let scrub_bytes = (progress.bytes - base.progress.bytes).max(SCRUB_BYTES_MIN);
    let controllers = upload(&mut filling, base, (bases, series), scrub_bytes)?;
    let letters = filling.letters.into_iter();
    Ok(Base {
        through: history_id(cut.at),
        previous: None,
        last_transactions: last_transactions(cut, cut.at)?,
        dated_id_window: base.dated_id_window,
        progress,
        halves: halves.unwrap_or_default(),
        letters: letters.map(|(id, (letter, sent))| (id, letter.encode().to_vec(), sent)).collect(),
        controllers,
    })
}

fn begin(cut: &Cut, base: &Base, bases: &Bases, scratch: &Path) -> Result<Filling> {
    let settings = cut.sources.settings();
    let controllers = match base.controllers.len() {
        0 => settings.controllers,
        count => count as u16,
    };
    let map = Arc::new(Shape { controllers, ..Shape::default() }.placement()?);
    let retention = settings.receipt_retention.unwrap_or(Options::default().receipt_retention);
    let options = store_options(controllers, retention, base.dated_id_window);
    let options = Options { bucket: Some(bases.bucket.clone()), is_scratch: true, ..options };
    let scratch = scratch.to_owned();
    Filling::begin(cut, base, map, move |id: ControllerId| {
        NewStore::open(&scratch.join(folder_name(id.into())), options.clone())
    })
}

/// It first reads back `scrub_bytes` of what earlier runs have uploaded, since no restore will.
fn upload(
    filling: &mut Filling,
    base: &Base,
    (bases, series): (&Bases, Option<Series>),
    scrub_bytes: u64,
) -> Result<Vec<ControllerBase>> {
    let (map, expiries) = (filling.map.clone(), filling.expiries.clone());
    // No name is used twice, so a run that is late or fails spoils no other's files.
    let (run, empty) = (rand::random::<u64>(), Image::default());
    filling.finish(|id, NewStore { store, storage }, state| {
        let (start, share) = (rand::random::<u32>() as usize, scrub_bytes / expiries.len() as u64);
        if let Some((series, file)) = series.zip(store.scrub_archived(start, share)?) {
            return Err(bases.condemn(series, &file));
        }
        let (number, folder) = (usize::from(id.0), folder_name(id.into()));
        let earlier = base.controllers.get(number).map_or(&empty, |part| &part.image);
        let name = |file| bases.name(&format!("{folder}/{file}.{run:016x}"));
        let image = store.into_image(&storage, earlier, name)?;
        let (keys, expiry) = (map.range(id), expiries[number]);
        Ok(ControllerBase { keys, expiry, state: state.save(), image })
    })
}
