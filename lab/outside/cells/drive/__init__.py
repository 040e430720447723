"""Loads a cluster, harms it, and records what clients send and get back. It judges nothing."""
