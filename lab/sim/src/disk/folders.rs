//! The folders in which a node's replicas keep their stores.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use hopwire_model::{ControllerId, GroupId};
use hopwire_node::Found;
use hopwire_storage::fs::FileSystem;

use super::Disk;

pub fn folder(group: GroupId) -> PathBuf {
    Path::new("/").join(hopwire_storage::folder_name(group))
}

pub struct StoredFile {
    pub path: PathBuf,
    /// The same on every replica, such as `segment-4` or `heads-0-8`.
    pub name: String,
    pub size: usize,
}

impl StoredFile {
    /// Those that it holds or indexes. `None` for a manifest, or a file on its way from a peer.
    pub fn segments(&self) -> Option<Range<u32>> {
        let mut numbers = self.name.split('-').skip(1).map(str::parse);
        let first = numbers.next()?.ok().filter(|_| !self.name.starts_with("incoming"))?;
        Some(first..numbers.next().unwrap_or(Ok(first + 1)).ok()?)
    }
}

impl Disk {
    /// Every group of which anything is here.
    pub fn find_replicas(&self) -> BTreeMap<GroupId, Found> {
        let group = |name: String| match name.split('.').next()? {
            "directory" => Some(GroupId::Directory),
            name => Some(ControllerId(name.strip_prefix("controller-")?.parse().ok()?).into()),
        };
        let names = self.files.list(Path::new("/")).expect("a sound disk");
        let stores = names.into_iter().filter_map(group).map(|group| (group, Found::FilesAlone));
        stores.chain(self.logs.iter().map(|(&group, log)| (group, Found::of(log)))).collect()
    }

    pub fn stored_files(&self, group: GroupId) -> Vec<StoredFile> {
        let describe = |path: PathBuf| {
            let name = path.file_stem().expect("a name").to_string_lossy().into_owned();
            let size = self.files.open(&path).and_then(|it| it.size()).expect("listed") as usize;
            StoredFile { path, name, size }
        };
        self.files.files(folder(group)).into_iter().map(describe).collect()
    }

    /// For a node that is down: `group` has the store that it has on `other`.
    pub fn replace_store(&self, group: GroupId, other: &Self) {
        let (files, dir) = (&self.files, folder(group));
        let replace = || {
            files.create_dir(&dir)?;
            files.files(&dir).iter().try_for_each(|path| files.remove(path))?;
            for path in other.files.files(&dir) {
                let file = files.create(&path)?;
                file.write_at(&other.files.read(&path)?, 0).and_then(|()| file.sync())?;
            }
            files.sync_dir(&dir)
        };
        replace().expect("a sound disk");
    }
}
