"""Imports the requests of formats 1 to 3. docs/request-log.md has the rules, under "Migration"."""
