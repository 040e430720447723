# Trying to break the joined protocols

See `consensus/tests/group/known_losses.rs`.
