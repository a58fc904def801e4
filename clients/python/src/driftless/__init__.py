"""Client for the Driftless exact semantic search cluster."""

from driftless.async_client import AsyncClient
from driftless.backups import Backup, RestoreResult
from driftless.client import Client
from driftless.csv_export import write_csv
from driftless.errors import (
    BulkError,
    DriftlessError,
    IncompleteChangeError,
    PartialAnswerError,
    RequestError,
    UnavailableError,
    UnknownOutcomeError,
)
from driftless.models import (
    Deletion,
    Document,
    ExcludedShard,
    FieldDeclaration,
    Group,
    Highlight,
    Hit,
    LineError,
    ListedPassage,
    Passage,
    SearchAnswer,
    StoredPassage,
)
from driftless.walls import Wall

__all__ = [
    "AsyncClient",
    "Backup",
    "BulkError",
    "Client",
    "Deletion",
    "Document",
    "DriftlessError",
    "ExcludedShard",
    "FieldDeclaration",
    "Group",
    "Highlight",
    "Hit",
    "IncompleteChangeError",
    "LineError",
    "ListedPassage",
    "PartialAnswerError",
    "Passage",
    "RequestError",
    "RestoreResult",
    "SearchAnswer",
    "StoredPassage",
    "UnavailableError",
    "UnknownOutcomeError",
    "Wall",
    "write_csv",
]
