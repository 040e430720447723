//! The file that says how far the directory had come.
//!
//! This node may be the only one to know that, so a full disk must still take it. The file is therefore
//! made at the start, and then written in place. It has the landmark twice, a page apart, and one copy is
//! always at rest.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use hopwire_directory::Landmark;
use hopwire_storage::Room;

use super::Unsound;
use crate::config::write_privately;
use crate::frame;

const NAME: &str = "landmark";
const PAGE_BYTES: usize = 4096;
const OFFSETS: [u64; 2] = [0, PAGE_BYTES as u64];

pub(super) fn read(data_dir: &Path) -> Option<Landmark> {
    examine(data_dir).ok()?
}

pub(super) fn examine(data_dir: &Path) -> Result<Option<Landmark>, Unsound> {
    let file = match File::open(data_dir.join(NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => opened.ok(),
    };
    let latest = OFFSETS.into_iter().filter_map(|offset| read_copy(file.as_ref()?, offset)).max();
    let latest = latest.ok_or_else(|| Unsound(format!("cannot read the file {NAME}")))?;
    Ok(Some(latest).filter(|it| *it != Landmark::default()))
}

pub(super) fn save(data_dir: &Path, landmark: Landmark, room: &Room) -> io::Result<()> {
    let (path, mut page) = (data_dir.join(NAME), frame::encode_file(&landmark)?);
    page.resize(PAGE_BYTES, 0);
    // The file may be missing, or lie on a bad sector.
    overwrite(&path, &page, room)
        .or_else(|_| room.with_cushion(|| write_privately(&path, &page.repeat(OFFSETS.len()))))
}

fn overwrite(path: &Path, page: &[u8], room: &Room) -> io::Result<()> {
    let (file, mut offsets) = (File::options().read(true).write(true).open(path)?, OFFSETS);
    // The worse copy first, in case a power cut has spoiled it.
    offsets.sort_by_key(|&offset| read_copy(&file, offset));
    offsets.into_iter().try_for_each(|offset| {
        room.with_cushion(|| file.write_all_at(page, offset))?;
        file.sync_data()
    })
}

fn read_copy(file: &File, offset: u64) -> Option<Landmark> {
    let mut page = [0; PAGE_BYTES];
    let length = file.read_at(&mut page, offset).ok()?;
    Some(frame::decode_first(&page[..length]).ok()??.0)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use hopwire_model::encoding::{decode, encode};

    use super::*;

    fn landmark(index: u64) -> Landmark {
        decode(&encode(&(1_u64, index, 7_u64, None::<u8>))).unwrap()
    }

    #[test]
    fn a_file_that_ends_with_its_first_frame_is_read_and_completed() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(NAME), frame::encode_file(&landmark(5)).unwrap()).unwrap();
        assert_eq!(read(folder.path()), Some(landmark(5)));
        save(folder.path(), landmark(6), &Room::default()).unwrap();
        assert_eq!(read(folder.path()), Some(landmark(6)));
    }

    #[test]
    fn it_is_saved_where_no_file_can_be_made_and_outlasts_either_copy() {
        for offset in OFFSETS {
            let (folder, room) = (tempfile::tempdir().unwrap(), Room::default());
            let path = folder.path().join(NAME);
            save(folder.path(), Landmark::default(), &room).unwrap();
            assert_eq!(read(folder.path()), None);

            fs::create_dir(path.with_added_extension("new")).unwrap();
            save(folder.path(), landmark(5), &room).unwrap();
            File::options().write(true).open(path).unwrap().write_all_at(&[9; 16], offset).unwrap();
            assert_eq!(read(folder.path()), Some(landmark(5)));
        }
    }
}
