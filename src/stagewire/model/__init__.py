"""The stage model interface, its backends and the single-process reference run."""
