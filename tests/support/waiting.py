"""Polling with a timeout."""

import time

# A liveness bound, not a speed target: it must hold under sanitizers on two busy cores.
DEFAULT_TIMEOUT_S = 180


def wait_until(condition, description, timeout_s=DEFAULT_TIMEOUT_S, interval_s=0.05):
    """Return the first truthy value of condition(), or raise TimeoutError after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_s} s waiting until {description}")
        time.sleep(interval_s)
    return value
