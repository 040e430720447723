//! One replica as a process: everything with I/O around the controller's logic.

pub mod config;
