"""Splits a stream of writes into bulk requests, and accounts for every write."""

import json
import uuid
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from driftless.errors import BulkError
from driftless.models import Deletion, LineError, Passage
from driftless.transport import Request, Transport, is_retryable

BATCH_BYTES = 4 << 20
MAX_BATCH_LINE_COUNT = 20_000


@dataclass
class Batch:
    first_index: int
    ids: list[str] = field(default_factory=list)
    body: bytearray = field(default_factory=bytearray)


def encode_write(write: Passage | Deletion) -> bytes:
    if isinstance(write, Deletion):
        return json.dumps({"id": write.id, "delete": True}).encode()
    return json.dumps({"id": write.id, "text": write.text, "metadata": dict(write.metadata)}).encode()


def split_batches(writes: Iterable[Passage | Deletion]) -> Iterator[Batch]:
    batch = Batch(0)
    for write in writes:
        batch.ids.append(write.id)
        batch.body += encode_write(write) + b"\n"
        if len(batch.body) >= BATCH_BYTES or len(batch.ids) >= MAX_BATCH_LINE_COUNT:
            yield batch
            batch = Batch(batch.first_index + len(batch.ids))
    if batch.ids:
        yield batch


def send_batch(transport: Transport, batch: Batch) -> tuple[list[LineError], bool]:
    """Returns the batch's errors, and whether they all concern single invalid writes.

    The whole batch is repeated under one idempotency key, so shards that have applied it skip it.
    """
    request = Request("POST", "/v1/bulk", bytes(batch.body), str(uuid.uuid4()))
    pending = dict.fromkeys(range(len(batch.ids)), "")  # The last message for each unacknowledged offset.
    unknown_offsets: set[int] = set()
    is_complete = False
    for attempt in transport.generate_attempts(request):
        if attempt.reply is None:
            pending = dict.fromkeys(pending, str(attempt.rejection or attempt.failure))
            unknown_offsets.update(pending if attempt.is_outcome_unknown else ())
        else:
            errors = {
                error["line"] - 1: error for error in attempt.reply["errors"] if error["line"] - 1 in pending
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
        LineError(batch.first_index + offset, batch.ids[offset], message, offset in unknown_offsets)
        for offset, message in sorted(pending.items())
    ]
    return line_errors, is_complete


def send_writes(transport: Transport, writes: Iterable[Passage | Deletion]) -> int:
    submitted_count = 0
    errors: list[LineError] = []
    for batch in split_batches(writes):
        batch_errors, is_complete = send_batch(transport, batch)
        submitted_count += len(batch.ids)
        errors += batch_errors
        if not is_complete:  # A later write of the same ID must not overtake one whose outcome is unknown.
            break
    if errors:
        raise BulkError(submitted_count, errors)
    return submitted_count
