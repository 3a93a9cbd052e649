"""A deterministic simulator that runs the production nodes on virtual time, network and disk."""
