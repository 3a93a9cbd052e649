"""The state of the cluster for operators. The dashboard and `stagewire status` only display it."""
