"""The draft model of `model.draft`, which runs on stage 0."""
