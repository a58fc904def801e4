"""Splits a stream of writes into bulk requests, and accounts for every write."""

import uuid
from collections.abc import AsyncIterable, Iterable
from dataclasses import dataclass, field

from driftless.errors import BulkError
from driftless.gateway import Request, is_retryable
from driftless.json_codec import encode_json
from driftless.models import Deletion, Document, LineError, ListedPassage, Passage
from driftless.transport import AttemptIterator, Transport

BATCH_BYTES = 4 << 20
MAX_BATCH_LINE_COUNT = 20_000
# Other tasks of the event loop run after this many writes have been encoded.
YIELD_INTERVAL_WRITE_COUNT = 1024

Write = Passage | Document | Deletion


@dataclass
class Batch:
    indexes: list[int] = field(default_factory=list)
    """Of each line's write in the input."""
    ids: list[str] = field(default_factory=list)
    lines: list[bytes] = field(default_factory=list)
    encoding_errors: list[LineError] = field(default_factory=list)
    """The writes that have no line."""
    size_bytes: int = 0

    def add_write(self, index: int, write: Write) -> None:
        try:
            line = encode_write(write) + b"\n"
        except (TypeError, ValueError, AttributeError, RecursionError) as error:
            write_id = getattr(write, "id", "")
            self.encoding_errors.append(LineError(index, write_id, str(error), is_outcome_unknown=False))
            return
        self.lines.append(line)
        self.indexes.append(index)
        self.ids.append(write.id)
        self.size_bytes += len(line)

    def select_lines(self, offsets: slice) -> "Batch":
        return Batch(self.indexes[offsets], self.ids[offsets], self.lines[offsets])


def encode_write(write: Write) -> bytes:
    if isinstance(write, Deletion):
        return encode_json({"id": write.id, "delete": True})
    line: dict[str, object] = {"id": write.id, "text": write.text, "metadata": dict(write.metadata)}
    if isinstance(write, ListedPassage) and (write.page or write.clause or write.layout):
        location: dict[str, object] = {"page": write.page, "clause": write.clause}
        line["layout"] = location | dict(write.layout or {})
    return encode_json(line)


class WriteIterator:
    """Iterates asynchronously over an ordinary iterable. Unlike an async generator, it needs no finalization."""

    def __init__(self, writes: Iterable[Write]) -> None:
        self._iterator = iter(writes)

    def __aiter__(self) -> "WriteIterator":
        return self

    async def __anext__(self) -> Write:
        for write in self._iterator:
            return write
        raise StopAsyncIteration


@dataclass
class BulkSender:
    transport: Transport
    path: str
    timeout_s: float = Request.timeout_s
    batch_bytes: int = BATCH_BYTES
    """Shrinks after a 413, which a proxy with a lower body limit sends."""

    async def _send_batch(self, batch: Batch) -> tuple[list[LineError], bool]:
        """Returns the batch's errors, and whether they all concern single invalid writes.

        The whole batch is repeated under one idempotency key, so shards that have applied it skip it.
        """
        body = b"".join(batch.lines)
        request = Request(
            "POST", self.path, body, str(uuid.uuid4()), self.timeout_s, ids=[str(each) for each in batch.ids]
        )
        outcome = await self.transport.run_write(request, lambda: self._send_attempts(batch, request))
        if outcome is None:
            self.batch_bytes = min(self.batch_bytes, len(body) // 2)
            return await self._send_halves(batch)
        return outcome

    async def _send_attempts(self, batch: Batch, request: Request) -> tuple[list[LineError], bool] | None:
        """Returns None if the batch is too large, and no attempt can have applied it."""
        pending = dict.fromkeys(range(len(batch.ids)), "")  # The last message for each unacknowledged offset.
        unknown_offsets: set[int] = set()
        is_complete = False
        async for attempt in AttemptIterator(self.transport, request):
            is_too_large = attempt.rejection is not None and attempt.rejection.status == 413
            if is_too_large and len(pending) == len(batch.ids) > 1 and not unknown_offsets:
                return None
            if attempt.reply is None:
                pending = dict.fromkeys(pending, str(attempt.rejection or attempt.failure))
                unknown_offsets.update(pending if attempt.is_outcome_unknown else ())
                is_complete = is_too_large and not unknown_offsets
            else:
                errors = {
                    error["line"] - 1: error
                    for error in attempt.reply["errors"]
                    if error["line"] - 1 in pending
                }
                pending = {offset: error["message"] for offset, error in errors.items()}
                unknown_offsets.update(offset for offset, error in errors.items() if error["status"] >= 500)
                unknown_offsets.difference_update(
                    offset for offset, error in errors.items() if error["status"] in (400, 413)
                )
                is_complete = not any(is_retryable(error["status"]) for error in errors.values())
            if is_complete or attempt.rejection is not None:
                break
        line_errors = [
            LineError(batch.indexes[offset], batch.ids[offset], message, offset in unknown_offsets)
            for offset, message in sorted(pending.items())
        ]
        if any(error.is_outcome_unknown for error in line_errors):
            self.transport.abandon_write(request)
        return line_errors, is_complete

    async def send_writes(self, writes: Iterable[Write] | AsyncIterable[Write]) -> int:
        submitted_count = 0
        errors: list[LineError] = []
        batch = Batch()

        async def flush_batch() -> bool:
            batch_errors, is_complete = await self._send_batch(batch) if batch.ids else ([], True)
            errors.extend(sorted(batch_errors + batch.encoding_errors, key=lambda error: error.index))
            return is_complete

        async for write in WriteIterator(writes) if isinstance(writes, Iterable) else writes:
            batch.add_write(submitted_count, write)
            submitted_count += 1
            if batch.size_bytes >= self.batch_bytes or len(batch.ids) >= MAX_BATCH_LINE_COUNT:
                if not await flush_batch():
                    break  # A later write of the same ID must not overtake one whose outcome is unknown.
                batch = Batch()
            elif submitted_count % YIELD_INTERVAL_WRITE_COUNT == 0:
                await self.transport.sleep(0)
        else:
            await flush_batch()
        if errors:
            raise BulkError(submitted_count, errors)
        return submitted_count

    async def _send_halves(self, batch: Batch) -> tuple[list[LineError], bool]:
        middle = len(batch.ids) // 2
        errors, is_complete = await self._send_batch(batch.select_lines(slice(middle)))
        second_half = batch.select_lines(slice(middle, None))
        if is_complete:
            second_errors, is_complete = await self._send_batch(second_half)
        else:
            second_errors = [
                LineError(
                    index, write_id, "not sent, because an earlier write failed", is_outcome_unknown=False
                )
                for index, write_id in zip(second_half.indexes, second_half.ids, strict=True)
            ]
        return errors + second_errors, is_complete
