"""The flow of bulk bytes between stages, and the health of the links that carry activations."""
