"""Presents GGUF files as the configuration, tokenizer and tensors of a transformers checkpoint."""
