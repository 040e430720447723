//! The store on real files, judged against references that are too simple to be wrong.

mod archive;
mod catching_up;
mod damage;
mod directory;
mod files;
mod log;
mod reference;
mod repair;
