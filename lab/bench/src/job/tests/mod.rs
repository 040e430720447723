mod bourse;
pub mod hall;
mod shape;
mod tallyhall;
mod traffic;
