"""One driver and one token list for each request."""
