"""Every fault, by name."""

FAULTS = {}


def fault(function):
    FAULTS[function.__name__] = function
    return function


def family_of(name):
    """The file that holds it."""
    return FAULTS[name].__module__.rpartition(".")[2]
