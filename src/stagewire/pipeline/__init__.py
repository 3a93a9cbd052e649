"""The stage actor: wiring epochs, scheduling and the KV block store."""
