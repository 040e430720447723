"""Makes the record."""
