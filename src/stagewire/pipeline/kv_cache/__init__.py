"""KV blocks, their copies and their fetches."""
