"""The request log, its replication, admission, routing and the requests that a node drives."""
