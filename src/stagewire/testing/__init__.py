"""The simulator, load generator, fault injector and history checker."""
