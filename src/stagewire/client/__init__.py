"""A client that resumes a stream on another entry node."""
