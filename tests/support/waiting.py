"""Polling with a timeout."""

import os
import time
import warnings

# A liveness bound, not a speed target: three times the longest wait on a saturated machine. See
# journal/bug-6-02-relaxed-limits.md. A build with sanitizers needs more.
DEFAULT_TIMEOUT_S = int(os.environ.get("DRIFTLESS_WAIT_TIMEOUT_S", 60))
# For the tests marked `long`, whose waits include work on a large corpus.
LONG_TIMEOUT_S = max(180, DEFAULT_TIMEOUT_S)
# pytest's summary lists each longer wait, which shows how much of the timeout is left.
SLOW_WAIT_S = 15


def wait_until(condition, description, timeout_s=None, interval_s=0.05):
    """Return the first truthy value of condition(), or raise TimeoutError after timeout_s."""
    start_time = time.monotonic()
    timeout_s = DEFAULT_TIMEOUT_S if timeout_s is None else timeout_s
    while not (value := condition()):
        if time.monotonic() > start_time + timeout_s:
            raise TimeoutError(f"timed out after {timeout_s} s waiting until {description}")
        time.sleep(interval_s)
    if (duration_s := time.monotonic() - start_time) > SLOW_WAIT_S:
        warnings.warn(f"waited {duration_s:.0f} of {timeout_s} s until {description}", stacklevel=2)
    return value
