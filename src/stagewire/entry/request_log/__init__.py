"""Durable, replicated records: the disk, the schema, quorum writes, lookup and repair."""
