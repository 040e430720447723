"""Holds a record against each promise. It never talks to a cluster."""
