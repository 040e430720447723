//! The real directory, witnesses and subscribers, in a seeded world with a time of its own.
//! Whatever else a test is about, the world checks the clock's promise after every step.

mod commands;
mod disk;
mod faults;
mod frozen;
mod machine;
mod wait;
mod walls;
mod world;
