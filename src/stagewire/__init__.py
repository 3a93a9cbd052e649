"""Serve one language model as a pipeline of stages on machines that fail."""
