"""Names to actor addresses, gossiped in member records."""

from stagewire.registry.registry import Registry

__all__ = ["Registry"]
