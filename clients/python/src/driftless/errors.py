"""The exceptions that the client raises."""

from driftless.models import ExcludedShard, LineError, SearchAnswer


class DriftlessError(Exception):
    """The base of all exceptions below."""

    def __reduce__(self) -> tuple[object, ...]:
        """Lets pickle bypass __init__, whose parameters differ from args. A process pool pickles exceptions."""
        return Exception.__new__, (type(self), *self.args), self.__dict__


class RequestError(DriftlessError):
    """The cluster rejected the request, and would do so again. A write was not applied."""

    def __init__(self, status: int, code: str, message: str, resource: str | None = None) -> None:
        super().__init__(f"{message} (status={status}, code={code})")
        self.status = status
        self.code = code
        self.resource = resource


class UnavailableError(DriftlessError):
    """No gateway served the request within retry_timeout_s. A write was not applied."""


class UnknownOutcomeError(DriftlessError):
    """A change may or may not have been applied. Repeating it with idempotency_key applies it once.

    idempotency_key is None for a change that takes none, such as that of a wall. Read the state before repeating it.
    """

    def __init__(self, message: str, idempotency_key: str | None = None) -> None:
        suffix = "" if idempotency_key is None else f" (idempotency_key={idempotency_key})"
        super().__init__(f"outcome unknown: {message}{suffix}")
        self.idempotency_key = idempotency_key


class IncompleteChangeError(DriftlessError):
    """A repeated update or delete by filter cannot be completed. Earlier attempts may have changed some matches."""


class PartialAnswerError(DriftlessError):
    """Some shards were not searched. partial_answer is exact over the others."""

    def __init__(self, partial_answer: SearchAnswer, excluded_shards: list[ExcludedShard]) -> None:
        shards = ", ".join(f"{excluded.shard} ({excluded.reason})" for excluded in excluded_shards)
        super().__init__(f"the answer is partial: excluded shards {shards}")
        self.partial_answer = partial_answer
        self.excluded_shards = excluded_shards


class BulkError(DriftlessError):
    """Each of the first submitted_count writes is acknowledged or in errors. Later ones were not sent."""

    def __init__(self, submitted_count: int, errors: list[LineError]) -> None:
        first = errors[0]
        super().__init__(
            f"{len(errors)} of {submitted_count} writes were not acknowledged; "
            f"the first has index={first.index}, id={first.id!r}: {first.message}"
        )
        self.submitted_count = submitted_count
        self.acknowledged_count = submitted_count - len(errors)
        self.errors = errors
