"""Decides which node claims which stage name."""
