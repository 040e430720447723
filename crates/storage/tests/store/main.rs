//! The store, on a simulated disk. Tests run its jobs themselves, so each repeats exactly.

mod archive;
mod catching_up;
mod crashes;
mod damage;
mod dated;
mod histories;
mod holes;
mod memory;
mod merges;
mod reference;
mod repair;
mod replica;
mod room;
mod sectors;
mod splits;
