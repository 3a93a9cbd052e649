"""Runs a cluster on one machine, with one process for each node."""
