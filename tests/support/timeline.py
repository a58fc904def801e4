"""Orders the writes of each ID, checks its gets, and bounds when a search may see each write."""

import math
from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from .history import ACKNOWLEDGED, REJECTED, Write, compute_content_key


@dataclass(slots=True, eq=False)
class State:
    """The value of an ID after one write that may have been applied."""

    write: Write
    content_key: int | None  # None for a delete.
    version: int | None
    acknowledged_at: float  # Infinite unless the write was acknowledged.
    applied_by: float  # The earliest time at which an acknowledgement or a get proved the write applied.
    visible_until: float = math.inf  # A search that starts later must not see this state.

    @property
    def is_delete(self):
        return self.write.text is None

    def may_be_visible(self, search):
        return self.write.start <= search.end and search.start <= self.visible_until

    def __str__(self):
        write = self.write
        return (
            f"{'delete' if self.is_delete else 'put'}(id={write.passage_id!r}, version={self.version}, "
            f"{write.outcome}, {write.start:.4f}..{write.end:.4f}, visible_until={self.visible_until:.4f})"
        )


def make_state(write):
    acknowledged_at = write.end if write.outcome == ACKNOWLEDGED else math.inf
    content_key = (
        None if write.text is None else compute_content_key(write.passage_id, write.text, write.metadata)
    )
    return State(write, content_key, write.version, acknowledged_at, acknowledged_at)


def compute_overwrite_times(states, proof_times):
    """For each state, the least proof time among the states that are known to follow it.

    A state follows another if its version is higher, or if its write started after the other was applied.
    """
    versions = np.array([math.nan if state.version is None else state.version for state in states])
    starts = np.array([state.write.start for state in states])
    proof_times = np.array(proof_times)
    return [
        proof_times[(versions > version) | (starts > state.applied_by)].min(initial=math.inf)
        for state, version in zip(states, versions, strict=True)
    ]


class Timeline:
    """The states of every ID in a history. report(kind, message) receives each violation."""

    def __init__(self, history, report):
        self._report = report
        self.states_by_id = defaultdict(list)
        self.states_by_content = {}
        self._rejected_puts = {}
        self._gets_by_id = defaultdict(list)
        for write in history.writes:
            self._add_write(write)
        for get in history.gets:
            self._gets_by_id[get.passage_id].append(get)
            if get.content_key is not None and (
                state := self._observe_put(get.content_key, get.version, get)
            ):
                state.applied_by = min(state.applied_by, get.end)
        self._searched_states = set()
        for search in history.searches:
            if search.status == 200:
                for content_key, _, version in search.unpack_hits():
                    self._searched_states.add(self._observe_put(content_key, version, search))
        for passage_id in self.states_by_id.keys() | self._gets_by_id.keys():
            self._check_passage(passage_id)

    def _add_write(self, write):
        state = make_state(write)
        if write.outcome != REJECTED:
            self.states_by_id[write.passage_id].append(state)
        if not state.is_delete:
            puts = self._rejected_puts if write.outcome == REJECTED else self.states_by_content
            assert state.content_key not in puts, f"the history puts the same content twice: {state}"
            puts[state.content_key] = state

    def _observe_put(self, content_key, version, read):
        state = self.states_by_content.get(content_key)
        if state is None:
            rejected_put = self._rejected_puts.get(content_key)
            kind = "rejected_write_applied" if rejected_put else "unwritten_content"
            self._report(kind, f"{read} returned {rejected_put or 'content that no client wrote'}")
        elif state.version is None:
            state.version = version
        elif state.version != version:
            self._report("write_applied_twice", f"{read} returned {state} with version={version}")
        return state

    def _check_passage(self, passage_id):
        states = self.states_by_id[passage_id]
        states.insert(0, make_state(Write(passage_id, None, {}, -math.inf, -math.inf, ACKNOWLEDGED)))
        gets = sorted(self._gets_by_id[passage_id], key=lambda get: get.end)
        if len(states) == 2 and not gets:
            # Most IDs of a large corpus are written once and never read.
            states[0].visible_until = states[1].acknowledged_at
            return
        self._check_gets(states, gets)
        self._check_versions(states)
        overwrite_times = compute_overwrite_times(states, [state.acknowledged_at for state in states])
        for state, overwrite_time in zip(states, overwrite_times, strict=True):
            state.visible_until = float(overwrite_time)
        for get in gets:
            if get.is_final:
                self._apply_final_get(states, get)

    def _check_versions(self, states):
        latest_start, previous = -math.inf, None
        for state in sorted(
            (state for state in states if state.version is not None), key=lambda s: s.version
        ):
            if previous is not None and previous.version == state.version:
                self._report("duplicate_version", f"{previous} and {state}")
            if state.applied_by < latest_start:
                self._report("version_decreased", f"a write after {state} received a lower version")
            latest_start, previous = max(latest_start, state.write.start), state

    def _check_gets(self, states, gets):
        """Each get returns a state whose write had started, and that no applied write had replaced."""
        if not gets:
            return
        overwrite_times = self._map_overwrite_times(states)
        deletes = [state for state in states if state.is_delete]
        for get in gets:
            if get.content_key is None:
                candidates = deletes
            elif state := self.states_by_content.get(get.content_key):
                candidates = [state] if state in overwrite_times else []
            else:
                continue
            possible = [s for s in candidates if s.write.start <= get.end and get.start <= overwrite_times[s]]
            if not possible:
                kind = "lost_write" if get.content_key is None else "stale_get"
                self._report(kind, f"{get} contradicts {describe_states(states, get.start, get.end)}")
            elif len(possible) == 1 and get.end < possible[0].applied_by:
                # The only delete that explains a 404 is applied, which constrains later gets.
                possible[0].applied_by = get.end
                overwrite_times = self._map_overwrite_times(states)

    @staticmethod
    def _map_overwrite_times(states):
        times = compute_overwrite_times(states, [state.applied_by for state in states])
        return dict(zip(states, times, strict=True))

    def _apply_final_get(self, states, get):
        """Every applied write precedes the final state, which bounds the writes of unknown outcome."""
        if get.content_key is None:
            final_states = [s for s in states if s.is_delete and s.visible_until == math.inf]
        else:
            final_states = [s for s in states if s is self.states_by_content.get(get.content_key)]
        if not final_states:
            return
        settled_at = max(state.acknowledged_at for state in final_states)
        final_version = max(math.inf if state.version is None else state.version for state in final_states)
        if final_states == states[:1]:
            final_version = -math.inf
        for state in states:
            if state not in final_states:
                state.visible_until = min(state.visible_until, settled_at)
                if state in self._searched_states and state.version > final_version:
                    self._report("uncommitted_write_seen", f"a search saw {state}, but the final {get}")


def describe_states(states, start, end):
    """Describe the writes of one ID that ran just before or during start..end."""
    started = sorted((state for state in states if state.write.start <= end), key=lambda s: s.write.start)
    overlap_count = sum(state.write.end >= start for state in started)
    return "[" + ", ".join(map(str, started[-overlap_count - 3 :])) + "]"
