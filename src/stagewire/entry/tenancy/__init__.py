"""What each API key and user may take from the cluster: quotas and fair shares, from all entry nodes' reports."""
