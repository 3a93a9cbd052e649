"""Serve one language model as a pipeline of stages on machines that fail."""

__version__ = "0.3.0"
