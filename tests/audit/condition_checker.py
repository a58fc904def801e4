"""Checks If-Match and If-None-Match against the order of one ID's versions."""

import itertools
from math import inf

from .recorder import MUST_BE_ABSENT


def satisfies_condition(state, condition):
    return state.text is None if condition == MUST_BE_ABSENT else state.version == condition


def check_conditions(writes):
    """Yield (kind, detail) for each violation among the writes of one ID, which have their final bounds."""
    versioned = sorted(
        (write for write in writes if write.version is not None), key=lambda write: write.version
    )
    for previous, write in itertools.pairwise(versioned):
        if write.condition is not None and not satisfies_condition(previous, write.condition):
            yield "condition_ignored", f"{write} replaced {previous}"
    for write in writes:
        if write.is_condition_failed:
            period = {"start": write.first_attempt_start, "end": write.last_attempt_end}
            if write.applied_by < inf:
                yield "rejected_or_future_write_seen", f"{write} also got status 412"
            elif all(
                satisfies_condition(state, write.condition)
                for state in writes
                if state.is_visible_during(period)
            ):
                yield "condition_wrongly_failed", str(write)
