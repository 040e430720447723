mod clock;
mod letters;
mod lost_coordinator;
mod reservations;
mod seeds;
mod stage;
mod starvation;
mod unreachable;
