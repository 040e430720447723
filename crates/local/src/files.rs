//! Lists the files of a node that may be running.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// Every file below `folder`, sorted. A running node renames and deletes files and whole stores, so
/// an inner folder that goes meanwhile is left out, and a listed file may be gone when it is opened.
pub fn files_under(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        match files_under(&path) {
            Err(error) if error.kind() == ErrorKind::NotADirectory => files.push(path),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            inner => files.extend(inner?),
        }
    }
    files.sort();
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_comes_and_goes_hides_no_other_file() {
        let disk = tempfile::tempdir().unwrap();
        let [stamp, store] = ["stamp", "store"].map(|name| disk.path().join(name));
        fs::write(&stamp, "").unwrap();
        std::thread::scope(|scope| {
            let node = scope.spawn(|| {
                for _ in 0..5_000 {
                    fs::create_dir(&store).unwrap();
                    fs::remove_dir(&store).unwrap();
                }
            });
            while !node.is_finished() {
                assert_eq!(files_under(disk.path()).unwrap(), [stamp.as_path()]);
            }
        });
        assert_eq!(files_under(&store).unwrap_err().kind(), ErrorKind::NotFound);
    }
}
