"""The request log, its replication, admission, routing and stream."""
