"""Bounds the time during which each write of one ID can have been its current state."""

import bisect
import itertools
from dataclasses import dataclass
from math import inf


@dataclass(slots=True)
class Write:
    """A put or, with text None, a delete. All attempts under one idempotency key are one Write."""

    tag: str
    id: str
    text: int | None = None
    metadata: int = 0
    version: int | None = None
    # The start of the first attempt that was not rejected. Infinite if all were.
    visible_from: float = inf
    # The end of the first acknowledgement or read of this write. Infinite if it may never have been applied.
    applied_by: float = inf
    # The time by which a later write is known to have been applied.
    visible_until: float = inf
    # The next line for the same ID in the same bulk request.
    next_line: "Write | None" = None
    first_attempt_start: float = inf
    # The write is never applied after one that began later than this.
    last_attempt_end: float = -inf
    # See recorder.MUST_BE_ABSENT.
    condition: int | str | None = None
    is_condition_failed: bool = False

    def is_visible_during(self, record):
        return self.visible_from <= record["end"] and self.visible_until >= record["start"]


def compute_suffix_minima(writes):
    """Return the least applied_by of writes[index:], for each index up to len(writes)."""
    return list(itertools.accumulate((write.applied_by for write in reversed(writes)), min, initial=inf))[
        ::-1
    ]


def bound_visibility(writes):
    """Narrow the intervals of one ID's writes by version order, real-time order and line order."""
    by_version = sorted(
        (write for write in writes if write.version is not None), key=lambda write: write.version
    )
    for earlier, later in itertools.pairwise(by_version):
        later.visible_from = max(later.visible_from, earlier.visible_from)
    by_start = sorted(writes, key=lambda write: write.visible_from)
    starts = [write.visible_from for write in by_start]
    has_changed = True
    while has_changed:
        for write, replaced_by in zip(by_version, compute_suffix_minima(by_version)[1:], strict=True):
            write.visible_until = min(write.visible_until, replaced_by)
        minima = compute_suffix_minima(by_start)
        has_changed = False
        for write in writes:
            first_later_index = bisect.bisect_right(starts, min(write.applied_by, write.last_attempt_end))
            write.visible_until = min(write.visible_until, minima[first_later_index])
            if write.next_line:
                write.visible_until = min(write.visible_until, write.next_line.applied_by)
            if write.visible_until < write.applied_by < inf:
                write.applied_by = write.visible_until
                has_changed = True
