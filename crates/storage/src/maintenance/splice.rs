//! Makes a damaged run again, though some of the history that it was made from is lost too.
//!
//! Its sound pages are kept, and the others are taken from a run of what is left. That is right only if
//! the lost blocks had none of those pages' keys, which the run's digest proves or refutes.

use std::sync::Arc;

use hopwire_model::{StoreError, StoreResult};

use crate::files::stored::{Reach, Stored};
use crate::files::table::{Cursor, Writer};
use crate::format::contents::Description;
use crate::format::page;

pub fn splice(damaged: &Stored, partial: Stored) -> StoreResult<Stored> {
    let Description { id, span, digest, .. } = damaged.description;
    if partial.description.digest == digest {
        return Ok(partial);
    }
    let contents = damaged.contents(Reach::Disk)?;
    let (fences, mut rest) = (&contents.guide.fences, Cursor::new(Arc::new(partial), b"")?);
    let mut writer = Writer::new(Description::new(id, span), &damaged.folder)?;
    for number in 0..fences.pages() {
        let sound = unless_damaged(damaged.read_block(&contents, number))?;
        let mut rows = sound.as_deref().unwrap_or_default();
        while !rows.is_empty() {
            let (key, value) = page::pop(&mut rows)?;
            writer.push(key, value)?;
        }
        while let Some(key) = rest.key().filter(|key| fences.page_of(key) <= Some(number)) {
            if sound.is_none() {
                writer.push(key, rest.value())?;
            }
            rest.advance()?;
        }
    }
    let spliced = Some(writer.finish()?).filter(|it| it.description.digest == digest);
    spliced.ok_or_else(|| damaged.bad("a page of it was made from history that is lost"))
}

pub fn unless_damaged<T>(read: StoreResult<T>) -> StoreResult<Option<T>> {
    match read {
        Err(StoreError::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}
