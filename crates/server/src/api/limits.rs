//! What a request must be granted before it is served: a turn, memory, or a permit.

pub mod enquiries;
pub mod lines;
pub mod memory;
pub mod pages;
pub mod permits;
pub mod queue;
pub mod reading;
pub mod renderers;
