mod clock;
mod lost_coordinator;
mod seeds;
mod stage;
mod unreachable;
