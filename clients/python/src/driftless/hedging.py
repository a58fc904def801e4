"""Decides when a search is repeated on a second gateway. src/benchmark/hedge_policy.cpp has the same rules."""

from dataclasses import dataclass

MAX_HEDGED_SHARE = 0.05
INITIAL_AVAILABLE_HEDGE_COUNT = 10.0
MAX_AVAILABLE_HEDGE_COUNT = 100.0
LOST_HEDGE_SHARE = 0.01
# A lost hedge multiplies its threshold by this.
THRESHOLD_GROWTH_FACTOR = 1.05
THRESHOLD_DECAY_FACTOR: float = THRESHOLD_GROWTH_FACTOR**-LOST_HEDGE_SHARE
# One stall can cause many lost hedges, which together multiply the threshold by at most this.
MAX_THRESHOLD_GROWTH_FACTOR = 2
# A later check shows that the client itself has stalled, so responses may be waiting in its sockets.
MAX_CHECK_DELAY_S = 0.005
SOCKET_READ_DURATION_S = 0.002


@dataclass
class Threshold:
    duration_s: float
    min_duration_s: float


@dataclass
class SearchState:
    start_time_s: float
    check_time_s: float
    """Of the next call of try_start_hedge."""
    trigger: Threshold | None = None
    """Set once the search is hedged."""
    trigger_duration_s: float = 0.0


class HedgePolicy:
    """A search is hedged when its gateway's silence or its own age exceeds a threshold.

    Each threshold adapts so that 1% of the searches get a hedge from it that loses. At most 5% are hedged.
    There is no lock, which fork could copy while held. An update that a race loses changes only one step.
    """

    def __init__(self) -> None:
        self._silence = Threshold(0.05, min_duration_s=0.01)
        self._age = Threshold(0.1, min_duration_s=0.02)
        self._available_hedge_count = INITIAL_AVAILABLE_HEDGE_COUNT

    def start_search(self, now_s: float) -> SearchState:
        self._available_hedge_count = min(
            self._available_hedge_count + MAX_HEDGED_SHARE, MAX_AVAILABLE_HEDGE_COUNT
        )
        for threshold in (self._silence, self._age):
            threshold.duration_s = max(
                threshold.duration_s * THRESHOLD_DECAY_FACTOR, threshold.min_duration_s
            )
        return SearchState(now_s, now_s + min(self._silence.duration_s, self._age.duration_s))

    def try_start_hedge(self, now_s: float, search: SearchState, response_time_s: float) -> bool:
        """Returns False, and advances search.check_time_s, unless the caller has to send the hedge now.

        response_time_s is that of the last response from the search's gateway.
        """
        silence_time_s = max(search.start_time_s, response_time_s) + self._silence.duration_s
        age_time_s = search.start_time_s + self._age.duration_s
        trigger = self._silence if silence_time_s <= age_time_s else self._age
        if (due_time_s := min(silence_time_s, age_time_s)) > now_s:
            search.check_time_s = due_time_s
        elif now_s - search.check_time_s > MAX_CHECK_DELAY_S:
            search.check_time_s = now_s + SOCKET_READ_DURATION_S
        elif self._available_hedge_count < 1:
            search.check_time_s = now_s + trigger.duration_s
        else:
            self._available_hedge_count -= 1
            search.trigger, search.trigger_duration_s = trigger, trigger.duration_s
        return search.trigger is not None

    def record_refusal(self) -> None:
        """Call it for status 429: a hedge would add to an overload, or use up a key's rate."""
        self._available_hedge_count = 0

    def record_first_answer(self, search: SearchState) -> None:
        """Call it if the first request of a search gives the answer."""
        if (trigger := search.trigger) is not None:
            max_duration_s = max(MAX_THRESHOLD_GROWTH_FACTOR * search.trigger_duration_s, trigger.duration_s)
            trigger.duration_s = min(trigger.duration_s * THRESHOLD_GROWTH_FACTOR, max_duration_s)
