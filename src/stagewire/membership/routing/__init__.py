"""Reaches members that accept no datagram or no connection. docs/networks.md describes the design."""
