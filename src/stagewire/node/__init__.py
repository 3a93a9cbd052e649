"""Assembles stage nodes and entry nodes from an `Environment`."""
