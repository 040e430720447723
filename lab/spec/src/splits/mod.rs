//! Splits: who owns which keys through two of them, and how a child's replicas come to be.

pub mod births;
pub mod ranges;
