//! An export as a source. Nothing in it is believed, the manifest included.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use hopwire_model::{Digest, GivenCut, HistoryId, Item, Transaction, Verdict};
use hopwire_vm::limits::{ARGUMENT_BYTES_MAX, MODULE_BYTES_MAX, TALLIES_MAX};
use rayon::prelude::*;
use rustix::fs::{Mode, OFlags};

use super::manifest::{FirstRuns, Manifest};
use super::pages::{BYTES_MAX, ROWS_MAX, too_large};
use super::part::{Budget, PART_BYTES, Rows};
use super::table::{Cell, Row, Table};
use super::{FOLDERS, MANIFEST, TABLES, module_path, part_path};
use crate::error::At;
use crate::source::{Reading, decode_item_by};
use crate::{Check, Error, Finding, Migration, Programs, Result, Source, Window};

/// Enough for a quarter of a million parts.
const MANIFEST_BYTES_MAX: usize = 64 << 20;
/// Eight times what fills a part, before compression.
const PART_FILE_BYTES_MAX: usize = 512 << 20;
/// Twice the largest of arguments, a result or an object. Rendered, a byte can take dozens.
const VALUES_BYTES_MAX: usize = 2 * ARGUMENT_BYTES_MAX;
/// A true record has under 3 MiB. Decoded, a byte of its lists can take 24.
const ITEM_BYTES_MAX: usize = 16 << 20;
/// A true one takes five bytes of its part, or more.
const LEASED_READS_MAX: usize = PART_BYTES / 4;

thread_local! {
    static DECODING: RefCell<Option<PathBuf>> = const { RefCell::new(None) };
}

pub struct Export {
    dir: PathBuf,
    manifest: Manifest,
    programs: Programs,
    end: HistoryId,
    /// What is wrong with the manifest, and with which files there are.
    findings: Vec<Finding>,
}

impl Export {
    /// Reads up to `end`, or else all of it.
    pub fn open(dir: &Path, end: Option<GivenCut>) -> Result<Self> {
        let path = dir.join(MANIFEST);
        let unfinished = |error| format!("{error}; this is not an export, or not a finished one");
        let text = read_plain(&path, MANIFEST_BYTES_MAX).map_err(unfinished).at(&path)?;
        let manifest = Manifest::decode(&text).at(&path)?;
        let mut programs =
            Programs::new(manifest.eras.clone(), manifest.migration, manifest.dated_id_window());
        for hash in manifest.modules() {
            let path = dir.join(module_path(hash));
            programs.add(hash, read_plain(&path, MODULE_BYTES_MAX).at(&path)?.into())?;
        }
        let mut findings = Vec::from_iter(find_stray(dir, &manifest)?);
        // No identifier comes before zero, so such a part would never be read.
        let has_void =
            manifest.parts.first().is_some_and(|part| part.through == HistoryId::default());
        if has_void || manifest.encode() != text {
            findings.push(altered(MANIFEST.as_ref(), "is not as an export writes it"));
        }
        let whole = Self { dir: dir.into(), end: manifest.cut(), manifest, programs, findings };
        Ok(Self { end: whole.resolve_end(end)?, ..whole })
    }

    pub(super) fn resolve_end(&self, end: Option<GivenCut>) -> Result<HistoryId> {
        let (cut, eras) = (self.manifest.cut(), &self.manifest.eras);
        match end.map(|end| end.resolve(eras)).transpose()? {
            Some(end) if end > cut => {
                Err(Error::BeyondTheCut { what: "that identifier", end: eras.publish(cut) })
            }
            end => Ok(end.unwrap_or(cut)),
        }
    }

    pub(super) fn stop_at(&mut self, end: HistoryId) {
        self.end = self.end.min(end);
    }

    pub(super) fn modules(&self) -> impl Iterator<Item = (Digest, &Bytes)> {
        self.manifest.modules().filter_map(|hash| Some((hash, self.programs.module(hash)?)))
    }

    /// Every version that had run by its cut, if it lists those from before its start or is given them.
    pub(super) fn all_versions(&self, earlier: Option<FirstRuns>) -> Option<FirstRuns> {
        let Manifest { after, ref versions, .. } = self.manifest;
        let is_all = after == HistoryId::default() || versions.up_to(after).next().is_some();
        Some(earlier.or_else(|| is_all.then(FirstRuns::default))?.followed_by(versions))
    }

    fn read_part(&self, number: usize) -> Result<Window> {
        let part = &self.manifest.parts[number];
        let read = |(table, hash)| self.read_file(table, number, hash);
        let files: Vec<_> = TABLES.par_iter().zip(part.hashes).map(read).collect::<Result<_>>()?;
        let items = |(table, file): (_, &Bytes)| self.read_items(table, number, file.clone());
        let readings: Vec<_> = TABLES.par_iter().zip(&files).map(items).collect::<Result<_>>()?;
        let mut window = Window::of(part.through, readings.into_par_iter().flatten().collect());
        window.findings.extend(self.write_again(number, &window.transactions, &files)?);
        let Manifest { after, ref versions, .. } = self.manifest;
        let earlier = Vec::from_iter(versions.up_to(after));
        let lacks_any = || {
            after != HistoryId::default()
                && !versions.name_all_in(&window.transactions, &self.programs)
        };
        window.earlier_versions = (!earlier.is_empty() || lacks_any()).then_some((after, earlier));
        Ok(window)
    }

    fn read_file(&self, table: &Table, number: usize, hash: Digest) -> Result<Bytes> {
        let path = self.dir.join(part_path(table, number));
        let bytes = read_plain(&path, PART_FILE_BYTES_MAX).at(&path)?;
        if Digest::of(&bytes) != hash {
            return Err("its hash is not the one in the manifest; copy it again").at(&path);
        }
        Ok(bytes.into())
    }

    fn read_items(&self, table: &Table, number: usize, file: Bytes) -> Result<Vec<Reading>> {
        let path = part_path(table, number);
        let (after, through) =
            (self.manifest.start_of(number), self.manifest.parts[number].through);
        // A part has a row for each entry that its records list.
        let (listed, leased) = (Budget::new(ROWS_MAX), Budget::new(LEASED_READS_MAX));
        let read = |(index, cell): (usize, Cell)| {
            if cell.bytes().is_some_and(|bytes| bytes.len() > ITEM_BYTES_MAX) {
                return None;
            }
            let failed = |what| altered(&path, &format!("has in row {} {what}", index + 1));
            Some(match item_in(&cell, self.programs.migration) {
                Some(item) if !is_within_limits(&item, &listed, &leased) => return None,
                None => (None, Some(failed("something that cannot be decoded"))),
                Some(item) if item.history_id() <= after || item.history_id() > through => {
                    (None, Some(failed("what belongs in another part").at_item(&item)))
                }
                item => (item, None),
            })
        };
        let encoded = decode_column(table, &self.dir.join(&path), &file, table.columns.len() - 1)?;
        let readings: Option<_> = encoded.into_par_iter().enumerate().map(read).collect();
        readings.ok_or_else(too_large).at(&self.dir.join(&path))
    }

    /// Says how a part differs from what the writer makes of the transactions that are in it.
    fn write_again(
        &self,
        number: usize,
        transactions: &[Transaction],
        files: &[Bytes],
    ) -> Result<Vec<Finding>> {
        let (manifest, through) = (&self.manifest, self.manifest.parts[number].through);
        let mut versions = manifest.versions.as_of(manifest.start_of(number));
        let (mut rows, mut filled_by) = (Rows::default(), None);
        let each = Rows::of_each(transactions, &self.programs, &mut versions, BYTES_MAX);
        for later in each.at(&self.dir.join(part_path(&TABLES[0], number)))? {
            rows.append(later);
            filled_by = filled_by.or(rows.filled_by());
        }
        let mut findings = Vec::new();
        let written = rows.encode().at(&self.dir)?;
        for (index, rows) in [&rows.records, &rows.entries].into_iter().enumerate() {
            if files[index] != written[index] {
                findings.extend(differences(
                    &TABLES[index],
                    number,
                    &files[index],
                    rows,
                    manifest.migration,
                ));
            }
        }
        let misstated = |what| altered(MANIFEST.as_ref(), &format!("misstates {what} {number}"));
        if filled_by.unwrap_or(manifest.cut()) != through {
            findings.push(misstated("the end of part"));
        }
        if versions != manifest.versions.as_of(through) {
            findings.push(misstated("which versions first ran in part"));
        }
        rows.free();
        Ok(findings)
    }

    /// The part in which the transaction after `cut` would be.
    fn part_after(&self, cut: HistoryId) -> usize {
        self.manifest.parts.partition_point(|part| part.through <= cut)
    }
}

impl Source for Export {
    fn start(&self) -> HistoryId {
        self.manifest.after
    }

    fn end(&self) -> HistoryId {
        self.end
    }

    fn programs(&self) -> &Programs {
        &self.programs
    }

    fn read(&mut self, after: HistoryId, through: HistoryId) -> Result<Window> {
        if after < self.start() {
            return Err(Error::LacksBeginning(self.programs.eras.publish(self.start())));
        }
        if after >= self.manifest.cut() {
            let end = self.programs.eras.publish(self.end);
            return Err(Error::BeyondTheCut { what: "that identifier", end });
        }
        let mut window = self.read_part(self.part_after(after))?;
        window.through = window.through.min(through);
        window.transactions.retain(|found| after < found.id && found.id <= through);
        Ok(window)
    }

    fn is_export(&self) -> bool {
        true
    }

    /// A part beyond the end could hold rows that are dated before it.
    fn check_the_rest(&self) -> Result<Vec<Finding>> {
        let is_unread = |number: &usize| self.manifest.start_of(*number) >= self.end;
        let mut findings = self.findings.clone();
        for number in (0..self.manifest.parts.len()).filter(is_unread) {
            findings.extend(self.read_part(number)?.findings.into_iter().take(1));
        }
        Ok(findings)
    }

    fn versions_run_by(&self, cut: HistoryId) -> Option<FirstRuns> {
        let is_within = (self.start()..=self.manifest.cut()).contains(&cut);
        Some(self.all_versions(None).filter(|_| is_within)?.as_of(cut))
    }

    fn cut_shown(&self) -> Option<HistoryId> {
        Some(self.manifest.cut())
    }

    fn first_shown_after(&self, cut: HistoryId) -> Result<Option<HistoryId>> {
        for number in self.part_after(cut)..self.manifest.parts.len() {
            let mut ids = self.read_part(number)?.transactions.into_iter().map(|found| found.id);
            if let Some(later) = ids.find(|&id| id > cut) {
                return Ok(Some(later));
            }
        }
        Ok(None)
    }
}

/// An archive can carry a pipe, a link to a device, or a sparse file of any size. A link to a plain
/// file does no harm here, and [`find_stray`] reports it.
fn read_plain(path: &Path, bytes_max: usize) -> io::Result<Vec<u8>> {
    let length = |found: fs::Metadata| match found.len() {
        _ if !found.is_file() => Err(io::Error::other("it is not a plain file")),
        length if length > bytes_max as u64 => {
            Err(io::Error::other("it is larger than any that an export has"))
        }
        length => Ok(length),
    };
    // Merely opening a device can set it off. The second look is at what was really opened.
    length(fs::metadata(path)?)?;
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    let length = length(file.metadata()?)?;
    let mut bytes = Vec::with_capacity(length as usize);
    file.take(length).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// The export's file that this thread is decoding. The Parquet library panics at some that are
/// malformed, and where a panic aborts, only its hook can say which file it was.
pub fn file_being_decoded() -> Option<PathBuf> {
    DECODING.with_borrow(Clone::clone)
}

fn decode_column(table: &Table, path: &Path, file: &Bytes, column: usize) -> Result<Vec<Cell>> {
    DECODING.set(Some(path.into()));
    let cells = table.decode_column(file.clone(), column);
    DECODING.set(None);
    cells.map_err(|error| format!("it is malformed ({error})")).at(path)
}

fn item_in(cell: &Cell, migration: Migration) -> Option<Item> {
    decode_item_by(cell.bytes()?, |bytes| migration.decode_exported(bytes))
}

fn is_within_limits(item: &Item, listed: &Budget, leased: &Budget) -> bool {
    match item {
        Item::Record(_, record) => {
            record.call.arguments.len() <= VALUES_BYTES_MAX
                && !matches!(&record.verdict, Verdict::Returned(it) if it.len() > VALUES_BYTES_MAX)
                && listed.spend(record.appended.len())
                && leased.spend(record.leased.len())
        }
        Item::Entry(_, entry) => entry.version.state.as_ref().is_none_or(|state| {
            state.plain.len() <= VALUES_BYTES_MAX && state.tallies.len() <= TALLIES_MAX
        }),
    }
}

fn altered(path: &Path, how: &str) -> Finding {
    Check::Form.failed(format_args!("{} {how}", path.display()))
}

/// For a file that is not the one that `rows` make. It names the first wrong cell of each column.
fn differences(
    table: &Table,
    number: usize,
    file: &Bytes,
    rows: &[Row],
    migration: Migration,
) -> Vec<Finding> {
    let path = part_path(table, number);
    let first_altered = |(column, (name, _))| {
        let found = decode_column(table, &path, file, column).ok()?;
        let index = found.iter().zip(rows).position(|(found, row)| *found != row[column])?;
        let how = format!("shows in `{name}` of row {} what was not recorded", index + 1);
        Some(altered(&path, &how).at_item(&item_in(rows[index].last()?, migration)?))
    };
    let cells = table.columns.iter().copied().enumerate().filter_map(first_altered);
    cells.chain([altered(&path, "is not as an export writes it")]).collect()
}

/// A query over `**/*.parquet` would show a file that no audit had read. And a link or a pipe
/// might not give the next reader what it gave this one.
fn find_stray(dir: &Path, manifest: &Manifest) -> Result<Option<Finding>> {
    let files = manifest.files();
    for folder in [""].into_iter().chain(FOLDERS) {
        let listed = dir.join(folder);
        // An export with no transactions has no programs, and S3 keeps no empty folder.
        if folder == super::PROGRAMS && !fs::exists(&listed).at(&listed)? {
            continue;
        }
        for entry in fs::read_dir(&listed).at(&listed)? {
            let entry = entry.at(&listed)?;
            let path = Path::new(folder).join(entry.file_name());
            let sort = entry.file_type().at(&entry.path())?;
            let is_folder = sort.is_dir() && FOLDERS.iter().any(|folder| path == Path::new(folder));
            if !(is_folder || sort.is_file() && files.contains(&path)) {
                return Ok(Some(altered(&path, "is not one of the export's own files")));
            }
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use hopwire_model::encoding::encode;
    use hopwire_model::value::Token;
    use hopwire_model::{AttemptId, Call, Caller, LeasedRead, ObjectId, Record, Role, Time};

    use super::super::manifest::Part;
    use super::*;

    /// Why an export of one part is refused, once `make` has put something in the place of `file`.
    fn refusal(file: &Path, make: impl Fn(&Path)) -> String {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path();
        let through = HistoryId { serial: 1, ..HistoryId::default() };
        let parts = vec![Part { through, hashes: [Digest::of(b""); 2] }];
        FOLDERS.iter().for_each(|folder| fs::create_dir(dir.join(folder)).unwrap());
        fs::write(dir.join(MANIFEST), Manifest { parts, ..Manifest::default() }.encode()).unwrap();
        TABLES.iter().for_each(|table| fs::write(dir.join(part_path(table, 0)), "").unwrap());
        fs::remove_file(dir.join(file)).unwrap();
        make(&dir.join(file));
        let read = Export::open(dir, None).and_then(|export| export.read_part(0));
        read.err().expect("it is refused").to_string()
    }

    /// Reads a part that has this record over and over, in a file of a few kilobytes.
    fn read_repeated(
        times: usize,
        result: Vec<u8>,
        [appended, leased]: [usize; 2],
    ) -> Result<Window> {
        let (through, object) =
            (HistoryId { serial: 1, ..HistoryId::default() }, "a:b".parse().unwrap());
        let caller = Caller { role: Role::Member, name: "firm".into() };
        let record = Record {
            appended: vec![ObjectId::clone(&object); appended].into_iter().collect(),
            leased: vec![LeasedRead { object: object.clone(), seq: Default::default() }; leased],
            call: Call {
                object,
                message: "m".into(),
                arguments: Bytes::new(),
                caller,
                key: "k".into(),
            },
            program: Digest::default(),
            time: Time(1),
            verdict: Verdict::Returned(result.into()),
            attempt: AttemptId { time: Time(1), serial: 1 },
            attempts: 1,
            hops: 0,
            send: Default::default(),
        };
        let mut row = vec![Cell::Null; TABLES[0].columns.len() - 1];
        row.push(Cell::Bytes(encode(&Item::Record(through, record)).into()));
        let files = [TABLES[0].encode(&vec![row; times]).unwrap(), TABLES[1].encode(&[]).unwrap()];
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path();
        FOLDERS.iter().for_each(|folder| fs::create_dir(dir.join(folder)).unwrap());
        let parts = vec![Part { through, hashes: files.each_ref().map(|file| Digest::of(file)) }];
        fs::write(dir.join(MANIFEST), Manifest { parts, ..Manifest::default() }.encode()).unwrap();
        for (table, file) in TABLES.iter().zip(files) {
            fs::write(dir.join(part_path(table, 0)), file).unwrap();
        }
        Export::open(dir, None)?.read_part(0)
    }

    #[test]
    fn a_part_cannot_grow_without_bound_as_it_is_decoded_and_written_again() {
        // JSON takes six bytes for each of these.
        let controls = |count| {
            let mut result = Vec::new();
            Token::String(&"\u{1}".repeat(count)).write(&mut result);
            result
        };
        assert!(read_repeated(1, controls(250_000), [10_000, 200]).is_ok());
        for (what, times, result, lists) in [
            ("text", 200, controls(250_000), [0, 0]),
            ("a value", 1, controls(2 << 20), [0, 0]),
            ("lists", 60, Vec::new(), [10_000, 0]),
            ("leased reads", 1_700, Vec::new(), [0, 10_000]),
            ("an item", 1, Vec::new(), [0, 4_000_000]),
            ("rows", ROWS_MAX + 1, Vec::new(), [0, 0]),
        ] {
            let error = read_repeated(times, result, lists).err().expect(what).to_string();
            assert!(error.contains("more than any part"), "{what}: {error}");
        }
    }

    /// Open: see journal/bugs/export-attacks-its-auditor.md.
    #[test]
    #[cfg(target_os = "linux")]
    #[should_panic(expected = "it took")]
    fn a_forged_part_within_every_bound_takes_a_gigabyte_at_most() {
        drop(read_repeated(520_000, Vec::new(), [1, 31]));
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let mut words = status.split_whitespace().skip_while(|&word| word != "VmHWM:");
        let kibibytes: usize = words.nth(1).unwrap().parse().unwrap();
        assert!(kibibytes < 1 << 20, "it took {kibibytes} KiB");
    }

    #[test]
    fn only_plain_files_of_bounded_size_are_read() {
        let device = |path: &Path| std::os::unix::fs::symlink("/dev/null", path).unwrap();
        let pipe = |path: &Path| {
            assert!(std::process::Command::new("mkfifo").arg(path).status().unwrap().success());
        };
        let sparse = |path: &Path| File::create(path).unwrap().set_len(513 << 20).unwrap();
        for file in [MANIFEST.into(), part_path(&TABLES[1], 0)] {
            assert!(refusal(&file, device).contains("not a plain file"));
            assert!(refusal(&file, pipe).contains("not a plain file"));
            assert!(refusal(&file, sparse).contains("larger than any"));
        }
    }
}
