"""Reads the record."""
