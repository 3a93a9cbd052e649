"""Epochs, leases and the fence."""
