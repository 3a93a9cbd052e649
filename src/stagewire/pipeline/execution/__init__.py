"""The queue, the device and the sequences of a stage."""
