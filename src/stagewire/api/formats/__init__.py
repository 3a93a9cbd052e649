"""The output formats of the generation endpoints."""
