"""The synchronous client. It runs the coroutines of Operations without an event loop."""

import functools
import ssl
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from typing import Concatenate, ParamSpec, TypeVar

from driftless.blocking_gateway import BlockingGateway
from driftless.gateway import Gateway
from driftless.models import WallRemoval
from driftless.operations import Operations
from driftless.run_blocking import run_blocking

Parameters = ParamSpec("Parameters")
Value = TypeVar("Value")


class BlockingOperations(Operations):
    _caller_stack_level = Operations._caller_stack_level + 2  # run_blocking and call_method.
    _has_event_loop = False

    def _create_gateway(
        self, url: str, ssl_context: ssl.SSLContext | None, headers: dict[str, str]
    ) -> Gateway:
        return BlockingGateway(url, ssl_context, headers)

    async def _sleep(self, duration_s: float) -> None:
        time.sleep(duration_s)


def wrap_method(
    method: Callable[Concatenate[Operations, Parameters], Awaitable[Value]],
) -> Callable[Concatenate["Client", Parameters], Value]:
    @functools.wraps(method)
    def call_method(self: "Client", /, *arguments: Parameters.args, **options: Parameters.kwargs) -> Value:
        return run_blocking(method(self._operations, *arguments, **options))

    return call_method


def wrap_generator(
    method: Callable[Concatenate[Operations, Parameters], AsyncIterator[Value]],
) -> Callable[Concatenate["Client", Parameters], Iterator[Value]]:
    @functools.wraps(method)
    def call_method(
        self: "Client", /, *arguments: Parameters.args, **options: Parameters.kwargs
    ) -> Iterator[Value]:
        return iterate_blocking(method(self._operations, *arguments, **options))

    return call_method


def iterate_blocking(iterator: AsyncIterator[Value]) -> Iterator[Value]:
    # An event loop of this thread would adopt each generator that starts here, and end it when the loop closes.
    hooks = sys.get_asyncgen_hooks()
    try:
        sys.set_asyncgen_hooks(None, None)
        try:
            first_value = run_blocking(anext(iterator))
        finally:
            sys.set_asyncgen_hooks(*hooks)
        yield first_value
        while True:
            yield run_blocking(anext(iterator))
    except StopAsyncIteration:
        return


class Client:
    """A thread-safe client of one cluster.

    A request goes to the gateway with the fewest open requests. If that one fails or refuses, it goes to the
    next, and is retried for retry_timeout_s. A retried write is applied once. A search that stalls is also sent
    to a second gateway.

    ssl_context verifies https gateways; the default trusts the system's certificate authorities.
    date_order converts metadata such as 01/03/2024 to YYYY-MM-DD. It is "dmy", "mdy" or "ymd", or a list such as
    "signed=dmy:1950,matter=keep". wall_removal says which writes may take a passage out of a wall: all if
    "allow", and by default none. "strict" also refuses a put of another version of a loaded file.
    """

    def __init__(
        self,
        urls: str | Sequence[str] = "http://127.0.0.1:7700",
        *,
        api_key: str | None = None,
        ssl_context: ssl.SSLContext | None = None,
        retry_timeout_s: float = 30.0,
        date_order: str | None = None,
        wall_removal: WallRemoval = "refuse",
    ) -> None:
        self._operations = BlockingOperations(
            urls,
            api_key=api_key,
            ssl_context=ssl_context,
            retry_timeout_s=retry_timeout_s,
            date_order=date_order,
            wall_removal=wall_removal,
        )

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    close = wrap_method(Operations.close)
    search = wrap_method(Operations.search)
    get_passage = wrap_method(Operations.get_passage)
    put_passage = wrap_method(Operations.put_passage)
    delete_passage = wrap_method(Operations.delete_passage)
    write_passages = wrap_method(Operations.write_passages)
    write_documents = wrap_method(Operations.write_documents)
    get_document = wrap_method(Operations.get_document)
    count_passages = wrap_method(Operations.count_passages)
    count_groups = wrap_method(Operations.count_groups)
    list_passages = wrap_generator(Operations.list_passages)
    delete_passages = wrap_method(Operations.delete_passages)
    update_passages = wrap_method(Operations.update_passages)
    erase_deleted_passages = wrap_method(Operations.erase_deleted_passages)
    declare_field = wrap_method(Operations.declare_field)
    remove_declaration = wrap_method(Operations.remove_declaration)
    get_schema = wrap_method(Operations.get_schema)
    get_cluster_state = wrap_method(Operations.get_cluster_state)
    finalize_upgrade = wrap_method(Operations.finalize_upgrade)
    split_shards = wrap_method(Operations.split_shards)
    run_searches = wrap_generator(Operations.run_searches)
    put_wall = wrap_method(Operations.put_wall)
    put_walls = wrap_method(Operations.put_walls)
    delete_wall = wrap_method(Operations.delete_wall)
    get_wall = wrap_method(Operations.get_wall)
    list_walls = wrap_method(Operations.list_walls)
    create_backup = wrap_method(Operations.create_backup)
    list_backups = wrap_method(Operations.list_backups)
    verify_backup = wrap_method(Operations.verify_backup)
    prune_backups = wrap_method(Operations.prune_backups)
    restore_missing_passages = wrap_method(Operations.restore_missing_passages)
