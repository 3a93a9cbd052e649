"""Estimates, admission, attempts and failover."""
