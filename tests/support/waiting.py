"""Polling with a timeout."""

import time
import warnings

# A liveness bound, not a speed target: it must hold under sanitizers on two busy cores.
DEFAULT_TIMEOUT_S = 180
# pytest's summary lists each longer wait, which shows how much of the timeout is left.
SLOW_WAIT_S = 15


def wait_until(condition, description, timeout_s=DEFAULT_TIMEOUT_S, interval_s=0.05):
    """Return the first truthy value of condition(), or raise TimeoutError after timeout_s."""
    start_time = time.monotonic()
    while not (value := condition()):
        if time.monotonic() > start_time + timeout_s:
            raise TimeoutError(f"timed out after {timeout_s} s waiting until {description}")
        time.sleep(interval_s)
    if (duration_s := time.monotonic() - start_time) > SLOW_WAIT_S:
        warnings.warn(f"waited {duration_s:.0f} of {timeout_s} s until {description}", stacklevel=2)
    return value
