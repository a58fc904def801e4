"""Client for the Driftless exact semantic search cluster."""

from driftless.client import Client
from driftless.errors import (
    BulkError,
    DriftlessError,
    PartialAnswerError,
    RequestError,
    UnavailableError,
    UnknownOutcomeError,
)
from driftless.models import (
    Deletion,
    ExcludedShard,
    Hit,
    LineError,
    Passage,
    SearchAnswer,
    StoredPassage,
)

__all__ = [
    "BulkError",
    "Client",
    "Deletion",
    "DriftlessError",
    "ExcludedShard",
    "Hit",
    "LineError",
    "PartialAnswerError",
    "Passage",
    "RequestError",
    "SearchAnswer",
    "StoredPassage",
    "UnavailableError",
    "UnknownOutcomeError",
]
