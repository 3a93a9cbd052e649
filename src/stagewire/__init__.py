"""Serve one language model as a pipeline of stages on machines that fail."""

__version__ = "0.5.0"
VERSION_TAG = "version"  # Holds `__version__` in a member record.
