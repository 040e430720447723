"""Judges the record."""
