"""SWIM membership with Lifeguard and anti-entropy."""
