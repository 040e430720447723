"""The faults. Each says, in phases, what the documents let it cost, and the nemesis mends what it did."""

from . import clocks, crossings, forgetting, links, outages, overrides, rot, seats, space, syncs, traffic  # noqa: F401
from .deck import family_of


def suits_ext4(name):
    """An image cannot be made smaller, and the memory that holds it has no room for a second disk."""
    return family_of(name) != "space" and name != "ancient_disk"
