"""The HTTP interface of an entry node."""
