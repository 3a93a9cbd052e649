"""A small architecture for tests of the transformers backend."""

CONFIG_JSON = {
    "model_type": "llama",
    "vocab_size": 1000,
    "hidden_size": 48,
    "intermediate_size": 80,
    "num_hidden_layers": 6,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "max_position_embeddings": 256,
}
