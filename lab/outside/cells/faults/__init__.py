"""The faults. Each says, in phases, what the documents let it cost, and the nemesis mends what it did."""

from . import (  # noqa: F401
    clocks, crossings, forgetting, halts, links, outages, overrides, rot, seats, shapes, space, syncs, traffic,
)  # fmt: skip
from .deck import family_of


def suits_packed_nodes(name):
    """Where a controller shares its nodes with the directory, these would spoil more disks than that may lose."""
    return not name.startswith("old_")


def suits_ext4(name):
    """An image cannot be made smaller, and the memory that holds it has no room for a second disk."""
    return family_of(name) != "space" and name != "ancient_disk"
