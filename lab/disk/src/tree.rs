//! Names: the directories as they are seen, and as a power cut would leave them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};

use rand::Rng;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Inode {
    Dir(u64),
    File(u64),
}

const ROOT: u64 = 0;

/// A directory, and a name in it.
type Name = (u64, String);

/// What one call did. It becomes durable whole or not at all.
type Edit = Vec<(Name, Option<Inode>)>;

#[derive(Clone, Default)]
pub(crate) struct Tree {
    seen: Directories,
    durable: Directories,
    unsynced: Vec<Edit>,
    last_number: u64,
}

#[derive(Clone, Default)]
struct Directories(BTreeMap<u64, BTreeMap<String, Inode>>);

impl Directories {
    fn get(&self, dir: u64, name: &str) -> Option<Inode> {
        self.0.get(&dir)?.get(name).copied()
    }

    fn apply(&mut self, edit: &Edit) {
        for ((dir, name), inode) in edit {
            let entries = self.0.entry(*dir).or_default();
            match inode {
                Some(inode) => entries.insert(name.clone(), *inode),
                None => entries.remove(name),
            };
        }
    }

    fn entries(&self, dir: u64) -> impl Iterator<Item = (&String, &Inode)> {
        self.0.get(&dir).into_iter().flatten()
    }
}

impl Tree {
    pub fn find(&self, path: &Path) -> io::Result<Inode> {
        parts(path).try_fold(Inode::Dir(ROOT), |inode, part| match inode {
            Inode::Dir(dir) => self.seen.get(dir, part).ok_or(ErrorKind::NotFound.into()),
            Inode::File(_) => Err(ErrorKind::NotADirectory.into()),
        })
    }

    pub fn find_file(&self, path: &Path) -> io::Result<u64> {
        match self.find(path)? {
            Inode::File(number) => Ok(number),
            Inode::Dir(_) => Err(ErrorKind::IsADirectory.into()),
        }
    }

    fn find_dir(&self, path: &Path) -> io::Result<u64> {
        match self.find(path)? {
            Inode::Dir(number) => Ok(number),
            Inode::File(_) => Err(ErrorKind::NotADirectory.into()),
        }
    }

    fn name(&self, path: &Path) -> io::Result<Name> {
        let (dir, name) = path.parent().zip(parts(path).last()).ok_or(ErrorKind::InvalidInput)?;
        Ok((self.find_dir(dir)?, name.to_owned()))
    }

    pub fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        Ok(self.seen.entries(self.find_dir(dir)?).map(|(name, _)| name.clone()).collect())
    }

    pub fn new_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn link(&mut self, path: &Path, inode: Inode) -> io::Result<()> {
        if self.find(path).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        self.edit(vec![(self.name(path)?, Some(inode))]);
        Ok(())
    }

    pub fn rename(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        let inode = self.find(from)?;
        if self.list(to).is_ok_and(|names| !names.is_empty()) {
            return Err(ErrorKind::DirectoryNotEmpty.into());
        }
        self.edit(vec![(self.name(from)?, None), (self.name(to)?, Some(inode))]);
        Ok(())
    }

    /// A directory goes a name at a time, so a power cut can leave some of it.
    pub fn remove(&mut self, path: &Path) -> io::Result<()> {
        if let Inode::Dir(_) = self.find(path)? {
            self.list(path)?.iter().try_for_each(|name| self.remove(&path.join(name)))?;
        }
        self.edit(vec![(self.name(path)?, None)]);
        Ok(())
    }

    fn edit(&mut self, edit: Edit) {
        self.seen.apply(&edit);
        self.unsynced.push(edit);
    }

    pub fn sync(&mut self, dir: &Path) -> io::Result<()> {
        let dir = self.find_dir(dir)?;
        self.make_durable(|edit| edit.iter().any(|((edited, _), _)| *edited == dir));
        Ok(())
    }

    pub fn sync_all(&mut self) {
        self.make_durable(|_| true);
    }

    pub fn cut_power(&mut self, kept: f64, random: &mut impl Rng) {
        self.make_durable(|_| random.random_bool(kept));
        self.unsynced.clear();
        self.seen = self.durable.clone();
    }

    /// An edit takes with it the earlier ones of the same names.
    fn make_durable(&mut self, mut is_chosen: impl FnMut(&Edit) -> bool) {
        let (mut names, mut chosen) = (BTreeSet::new(), Vec::new());
        for edit in std::mem::take(&mut self.unsynced).into_iter().rev() {
            if is_chosen(&edit) || edit.iter().any(|(name, _)| names.contains(name)) {
                names.extend(edit.iter().map(|(name, _)| name.clone()));
                chosen.push(edit);
            } else {
                self.unsynced.push(edit);
            }
        }
        self.unsynced.reverse();
        chosen.iter().rev().for_each(|edit| self.durable.apply(edit));
    }

    /// Every file that is seen, in the order of the paths.
    pub fn files(&self) -> Vec<(PathBuf, u64)> {
        let (mut files, mut dirs) = (Vec::new(), vec![(PathBuf::from("/"), ROOT)]);
        while let Some((path, dir)) = dirs.pop() {
            for (name, inode) in self.seen.entries(dir) {
                match *inode {
                    Inode::Dir(dir) => dirs.push((path.join(name), dir)),
                    Inode::File(file) => files.push((path.join(name), file)),
                }
            }
        }
        files.sort();
        files
    }

    pub fn names(&self, file: u64) -> u64 {
        let inodes = self.seen.0.values().flat_map(BTreeMap::values);
        inodes.filter(|&&inode| inode == Inode::File(file)).count() as u64
    }

    /// What has a name, or could have one after a power cut.
    pub fn nameable(&self) -> BTreeSet<Inode> {
        let durable = self.durable.0.values().flat_map(BTreeMap::values).copied();
        durable.chain(self.unsynced.iter().flatten().filter_map(|(_, inode)| *inode)).collect()
    }
}

/// Every path starts at the root, whether it says so or not.
pub(crate) fn parts(path: &Path) -> impl Iterator<Item = &str> {
    path.components().filter_map(|part| match part {
        Component::Normal(name) => Some(name.to_str().expect("storage's names are Unicode")),
        Component::ParentDir => panic!("the simulated disk does not follow `..`"),
        _ => None,
    })
}
