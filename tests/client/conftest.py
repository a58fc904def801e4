import asyncio
import functools
import inspect
import sys
import threading

import pytest
from support.binary import REPOSITORY

sys.path.insert(0, str(REPOSITORY / "clients/python/src"))

from driftless import AsyncClient  # noqa: E402


@functools.cache
def start_event_loop():
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return loop


class AsyncClientAdapter:
    """Gives an AsyncClient the interface of Client. Its event loop runs in another thread."""

    def __init__(self, *arguments, **options):
        self._operations = AsyncClient(*arguments, **options)
        self._loop = start_event_loop()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def __getattr__(self, name):
        method = getattr(self._operations, name)
        run = self._iterate if inspect.isasyncgenfunction(method) else self._run
        return lambda *arguments, **options: run(method(*arguments, **options))

    def _run(self, awaitable):
        async def await_result():
            return await awaitable

        return asyncio.run_coroutine_threadsafe(await_result(), self._loop).result()

    def _iterate(self, iterator):
        while (value := self._run(anext(iterator, None))) is not None:
            yield value


@pytest.fixture(params=["sync", "async"])
def both_clients(request, monkeypatch):
    """Runs a test twice. The second time, the name Client of its module creates an AsyncClient."""
    if request.param == "async":
        monkeypatch.setattr(request.module, "Client", AsyncClientAdapter)
