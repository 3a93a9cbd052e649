"""The `transformers` backend: Llama-family checkpoints in the Hugging Face format."""
