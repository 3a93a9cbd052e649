"""The duties of stage 0: micro-batches and the status of its pipeline."""
