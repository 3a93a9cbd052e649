"""Authenticated, encrypted streams and datagrams, and the clock and network interfaces."""
