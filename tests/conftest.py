from hypothesis import HealthCheck, settings

# No test depends on the machine's speed.
settings.register_profile("untimed", settings.default, deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")
