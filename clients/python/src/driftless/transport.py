"""Sends a request to the least busy gateway, and then to the others in turn until one serves it."""

import contextlib
import math
import random
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import replace
from typing import TypeVar

from driftless.errors import RequestError, UnavailableError, UnknownOutcomeError
from driftless.gateway import Attempt, Gateway, Request, is_retryable
from driftless.hedged_search import HedgedSearch
from driftless.hedging import HedgePolicy
from driftless.models import JsonObject
from driftless.open_writes import OpenWrites, list_prefixes

MIN_BACKOFF_S = 0.05
MAX_BACKOFF_S = 1.0
# After a cancellation with one of these statuses, the original request changes nothing.
FINAL_STATUSES = (400, 403, 409, 412, 413)
# From this version on, a change of a wall or a declaration can be cancelled.
MIN_CANCELLING_CLUSTER_VERSION = 2
# task.cancel() takes effect when the task next runs. Each wait_for or task group around it adds an iteration or two.
MAX_CANCELLATION_ITERATION_COUNT = 64

Outcome = TypeVar("Outcome")


def may_overlap(first_ids: Sequence[str] | None, second_ids: Sequence[str] | None) -> bool:
    """Whether two writes may change the same passage. The arguments are as in Request.ids."""
    if first_ids is None or second_ids is None:
        return True
    return not list_prefixes(first_ids).isdisjoint(list_prefixes(second_ids))


@contextlib.contextmanager
def continue_change(has_started: bool = True) -> Iterator[None]:
    """Encloses a later request of a change. Its failure does not mean that nothing was applied."""
    try:
        yield
    except (RequestError, UnavailableError) as error:
        if has_started:
            raise UnknownOutcomeError(
                f"the change has started, but a later request failed: {error}"
            ) from error
        raise


class Transport:
    """Prefers the gateway with the least backlog, and moves to the next when it fails. Thread-safe."""

    def __init__(
        self,
        gateways: Sequence[Gateway],
        retry_timeout_s: float,
        sleep: Callable[[float], Awaitable[None]],
        has_event_loop: bool,
    ) -> None:
        self.sleep = sleep
        self._gateways = gateways
        self.retry_timeout_s = retry_timeout_s
        # The gateway that has last answered. It wins a tie, so a single thread keeps its connection.
        self._current_index = random.randrange(len(gateways))
        # The writes with an unknown outcome, which a proxy or the network may still deliver.
        self._abandoned_writes: set[Request] = set()
        self._open_writes = OpenWrites() if has_event_loop else None
        self._hedge_policy = HedgePolicy()

    async def close(self) -> None:
        for gateway in self._gateways:
            await gateway.close()

    async def send_request(self, request: Request, *, may_be_repeated: bool = False) -> JsonObject:
        """Returns the first reply with status 200.

        may_be_repeated means that an earlier call, of any client, may have sent request with the same key.
        """
        if request.idempotency_key is None:
            return await self._send_attempts(request, may_be_repeated)
        return await self.run_write(request, lambda: self._send_attempts(request, may_be_repeated))

    async def run_write(self, request: Request, send_attempts: Callable[[], Awaitable[Outcome]]) -> Outcome:
        """Returns the result of send_attempts. Abandons request if an exception interrupts that call."""
        open_writes = self._open_writes
        if open_writes is not None:
            # Lets an overlapping write whose task has already been cancelled record that.
            prefixes = None if request.ids is None else list_prefixes(request.ids)
            for _ in range(MAX_CANCELLATION_ITERATION_COUNT):
                if not open_writes.has_overlap(prefixes):
                    break
                await self.sleep(0)
            open_writes.add_write(prefixes)
        try:
            return await send_attempts()
        except (RequestError, UnavailableError, UnknownOutcomeError):
            raise
        except BaseException:  # KeyboardInterrupt or CancelledError, for example.
            self.abandon_write(request)
            raise
        finally:
            if open_writes is not None:
                open_writes.remove_write(prefixes)

    async def _send_attempts(self, request: Request, may_be_repeated: bool) -> JsonObject:
        is_outcome_unknown = False
        async for attempt in AttemptIterator(self, request):
            if attempt.reply is not None:
                self._abandoned_writes.discard(request)
                return attempt.reply
            is_outcome_unknown |= attempt.is_outcome_unknown
            if attempt.rejection is not None or (is_outcome_unknown and request.subject != "passages"):
                break
        if is_outcome_unknown and request.subject != "passages":
            self.abandon_write(request)
        if is_outcome_unknown and (request.is_unkeyed_change or request.subject != "passages"):
            raise UnknownOutcomeError(str(attempt.rejection or attempt.failure))
        is_final = attempt.rejection is not None and attempt.rejection.status in FINAL_STATUSES
        # A rejection says nothing about an earlier attempt of the same write.
        if request.idempotency_key is not None and (is_outcome_unknown or (may_be_repeated and not is_final)):
            if is_outcome_unknown:
                self.abandon_write(request)
            raise UnknownOutcomeError(str(attempt.rejection or attempt.failure), request.idempotency_key)
        raise attempt.rejection or UnavailableError(attempt.failure)

    def abandon_write(self, request: Request) -> None:
        """Has request cancelled before any later write that it could undo."""
        self._abandoned_writes.add(request)

    def rank_gateways(self) -> list[int]:
        """Returns the indexes of all gateways, in the order in which a request tries them."""
        count, first_index = len(self._gateways), self._current_index
        return sorted(
            ((first_index + offset) % count for offset in range(count)),
            key=lambda index: (
                self._gateways[index].get_recent_failure_time(),
                self._gateways[index].compute_cost(),
            ),
        )

    async def send_attempt(self, gateway_index: int, request: Request) -> Attempt:
        gateway = self._gateways[gateway_index]
        for abandoned in () if request.idempotency_key is None else self._abandoned_writes.copy():
            if (
                abandoned != request
                and abandoned.subject == request.subject
                and may_overlap(request.ids, abandoned.ids)
            ):
                failure = await self._cancel_write(gateway, abandoned, request.ids)
                if failure is not None:
                    message = f"cannot cancel an earlier write with an unknown outcome: {failure.failure}"
                    return replace(failure, failure=message, is_outcome_unknown=False)
        if request.may_hedge and len(self._gateways) > 1:
            gateway, attempt = await HedgedSearch(
                self._hedge_policy, request, gateway, lambda: self._select_other_gateway(gateway_index)
            ).run_attempts()
        else:
            attempt = await gateway.send_request(request)
        if not attempt.failure:
            self._current_index = self._gateways.index(gateway)
        return attempt

    def _select_other_gateway(self, gateway_index: int) -> Gateway:
        return next(self._gateways[index] for index in self.rank_gateways() if index != gateway_index)

    async def _cancel_write(
        self, gateway: Gateway, abandoned: Request, ids: Sequence[str] | None
    ) -> Attempt | None:
        """Returns the failed attempt if the abandoned write may still change one of ids."""
        if abandoned.subject != "passages":
            state = await gateway.send_request(Request("GET", "/v1/cluster"))
            if state.reply is None:
                return state
            # A gateway of 0.3.0 would ignore the header, and make the change.
            if state.reply.get("cluster_version", 1) < MIN_CANCELLING_CLUSTER_VERSION:
                self._abandoned_writes.discard(abandoned)
                return None
        attempt = await gateway.send_request(
            replace(abandoned, headers=abandoned.headers | {"Cancel-Request": "true"})
        )
        if attempt.reply is None and (
            attempt.rejection is None or attempt.rejection.status not in FINAL_STATUSES
        ):
            return attempt
        errors = [error for error in (attempt.reply or {}).get("errors", []) if is_retryable(error["status"])]
        if not errors:
            self._abandoned_writes.discard(abandoned)
        elif may_overlap(ids, abandoned.ids and [abandoned.ids[error["line"] - 1] for error in errors]):
            return Attempt(failure=errors[0]["message"])
        return None


class AttemptIterator:
    """Sends request once per iteration: to every gateway at least once, and on until the retry timeout.

    That timeout starts after the first round, which a silent gateway can make longer than the timeout itself.
    It is no async generator, which would cost the event loop a task whenever a caller leaves its loop.
    """

    def __init__(self, transport: Transport, request: Request) -> None:
        self._transport = transport
        self._request = request
        self._gateway_indexes = transport.rank_gateways()
        self._attempt_count = 0
        self._deadline = math.inf
        self._backoff_s = self._delay_s = MIN_BACKOFF_S

    def __aiter__(self) -> "AttemptIterator":
        return self

    async def __anext__(self) -> Attempt:
        round_index, offset = divmod(self._attempt_count, len(self._gateway_indexes))
        self._attempt_count += 1
        if round_index > 0 and offset == 0:
            await self._wait_for_next_round()
        attempt = await self._transport.send_attempt(self._gateway_indexes[offset], self._request)
        self._delay_s = max(self._delay_s, attempt.retry_after_s)
        return attempt

    async def _wait_for_next_round(self) -> None:
        now_s = time.monotonic()
        expected_delay_s = self._delay_s if self._request.is_rate_limit_expected else 0.0
        self._deadline = min(self._deadline, now_s + expected_delay_s + self._transport.retry_timeout_s)
        if now_s + self._delay_s >= self._deadline:
            raise StopAsyncIteration
        await self._transport.sleep(self._delay_s + random.uniform(0, min(self._delay_s, MAX_BACKOFF_S) / 2))
        self._backoff_s = self._delay_s = min(2 * self._backoff_s, MAX_BACKOFF_S)
