"""The gossiped map from names to actor addresses."""
