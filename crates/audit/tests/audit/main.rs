//! The audit and the export, on the record that is frozen in `fixtures`.

mod folders;
mod format12;
