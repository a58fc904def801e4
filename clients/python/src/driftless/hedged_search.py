"""Sends a search to one gateway, and to a second if the first stalls."""

import time
from collections.abc import Callable

from driftless.gateway import Attempt, Gateway, HedgeAnswered, Request
from driftless.hedging import HedgePolicy


class HedgedSearch:
    """Implements Hedge. select_gateway returns the gateway for the hedge."""

    def __init__(
        self, policy: HedgePolicy, request: Request, gateway: Gateway, select_gateway: Callable[[], Gateway]
    ) -> None:
        self._policy = policy
        self._request = request
        self._gateway = gateway
        self._select_gateway = select_gateway
        self._state = policy.start_search(time.monotonic())
        self._hedge_gateway = gateway

    async def run_attempts(self) -> tuple[Gateway, Attempt]:
        """Returns the attempt that counts, with its gateway."""
        try:
            attempt = await self._gateway.send_request(self._request, self)
        except HedgeAnswered as answered:
            self._gateway.record_abandoned_search(time.monotonic() - self._state.start_time_s)
            return self._hedge_gateway, answered.attempt
        if attempt.is_refusal:
            self._policy.record_refusal()
        elif not attempt.failure:
            self._policy.record_first_answer(self._state)
        return self._gateway, attempt

    def compute_wait_s(self) -> float:
        return self._state.check_time_s - time.monotonic()

    def try_start(self) -> bool:
        return self._policy.try_start_hedge(time.monotonic(), self._state, self._gateway.response_time_s)

    async def send_request(self) -> Attempt | None:
        self._hedge_gateway = self._select_gateway()
        attempt = await self._hedge_gateway.send_request(self._request)
        if attempt.is_refusal:
            self._policy.record_refusal()
        return attempt if attempt.reply is not None and attempt.reply.get("partial") is False else None
