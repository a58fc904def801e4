"""An interrupted write is cancelled before the next one that overlaps it, wherever the interruption arrives."""

import asyncio
import uuid

import pytest
from driftless import AsyncClient, Client, Deletion
from driftless.aiohttp_gateway import AiohttpGateway
from driftless.blocking_gateway import BlockingGateway
from driftless.gateway import Attempt

URL = "http://127.0.0.1:1"
WRITES = {
    "single": lambda client: client.delete_passage("a#1"),
    "bulk": lambda client: client.write_passages([Deletion("a#1")]),
    "filter": lambda client: client.delete_passages({"matter": 7}),
}
SUCCESS = Attempt(reply={"version": "1", "errors": []})


def list_cancellations(requests):
    return [request.idempotency_key for request in requests if "Cancel-Request" in request.headers]


async def await_nested(coroutine, depth):
    """A cancellation needs further iterations of the event loop to reach the innermost task."""
    if depth == 0:
        return await coroutine
    task = asyncio.create_task(await_nested(coroutine, depth - 1))
    try:
        return await asyncio.wait([task])
    finally:
        task.cancel()


@pytest.mark.parametrize("depth", [0, 5, None], ids=["cancelled", "nested", "concurrent"])
@pytest.mark.parametrize("write", WRITES)
def test_write_directly_after_task_cancel_cancels_the_request(monkeypatch, write, depth):
    requests = []

    async def exchange_messages(self, request, headers, hedge):
        requests.append(request)
        return await asyncio.Future() if len(requests) == 1 else SUCCESS

    async def run_test():
        async with AsyncClient(URL) as client:
            task = asyncio.create_task(await_nested(WRITES[write](client), depth or 0))
            while not requests:
                await asyncio.sleep(0)
            if depth is not None:
                task.cancel()
            await client.put_passage("a#0", "Later.")

    monkeypatch.setattr(AiohttpGateway, "_exchange_messages", exchange_messages)
    asyncio.run(run_test())
    assert list_cancellations(requests) == ([] if depth is None else [requests[0].idempotency_key])
    assert requests[-1].method == "PUT"


@pytest.mark.parametrize("error_type", [KeyboardInterrupt, ValueError])
@pytest.mark.parametrize("is_between_attempts", [False, True])
@pytest.mark.parametrize("write", WRITES)
def test_exception_of_a_signal_handler_abandons_the_write(
    monkeypatch, write, is_between_attempts, error_type
):
    requests = []

    class InterruptedAttempt:
        failure, retry_after_s, reply, is_outcome_unknown = "timeout", 0, None, True

        @property
        def rejection(self):
            raise error_type

    async def exchange_messages(self, request, headers, hedge):
        requests.append(request)
        if len(requests) == 1 and not is_between_attempts:
            raise error_type
        return InterruptedAttempt() if len(requests) == 1 else SUCCESS

    monkeypatch.setattr(BlockingGateway, "_exchange_messages", exchange_messages)
    with Client(URL) as client:
        with pytest.raises(error_type):
            WRITES[write](client)
        client.put_passage("a#0", "Later.")
    assert list_cancellations(requests) == [requests[0].idempotency_key]


@pytest.mark.parametrize("key", [uuid.UUID(int=1), "line\nbreak", "\ud800"], ids=repr)
def test_invalid_key_is_refused_and_blocks_no_later_write(monkeypatch, key):
    requests = []

    async def exchange_messages(self, request, headers, hedge):
        requests.append(request)
        return SUCCESS

    monkeypatch.setattr(BlockingGateway, "_exchange_messages", exchange_messages)
    with Client(URL) as client:
        with pytest.raises((TypeError, ValueError), match="Idempotency-Key"):
            client.delete_passage("a", idempotency_key=key)
        client.put_passage("a", "Later.", idempotency_key="M\u00fcller \u20ac")
    assert [request.method for request in requests] == ["PUT"]
