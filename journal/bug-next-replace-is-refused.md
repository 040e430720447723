# The next `replace` is refused, though the last replacement is ready

**Status.** Open. No fix has been tried, and it has no test yet. Nothing is lost or stopped.

**Found by.** A tester of the core.

**How it showed.** One of four nodes was replaced. Under a second after its `/readyz`, another was killed, and replaced 3 s later. That was refused with "the directory would lose its majority for good", in 3 of 3 runs,
though the directory kept its majority. After a wait of 15 s it passed.

**Cause.** The newcomer is ready before the directory's move is confirmed, which waits for time's seats. Until then `check_directory_survives` also demands a majority of the old members.

**To try.** [The survey before a revocation](bug-revoke-strands-the-directory.md) knows the voters in force, so a command that has passed it might be spared that demand. Or a replacement could be ready only once the move is confirmed.
