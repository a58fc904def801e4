"""The values that the client sends and returns."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import date
from decimal import Decimal
from enum import Enum
from typing import Any, Literal

# A date or datetime is stored, and returned, as an ISO 8601 string.
Scalar = str | int | float | Decimal | bool | date | None
Metadata = Mapping[str, Scalar | Sequence[Scalar]]
Filter = Mapping[str, Any] | Sequence[Mapping[str, Any]]
# One phrase, or several.
Phrases = str | Sequence[str]
Scope = Literal["passage", "document"]
WallRemoval = Literal["strict", "refuse", "allow"]
JsonObject = dict[str, Any]
# None for an API key with a filter.
Version = int | None


class Default(Enum):
    """The default of if_match and if_none_match. None cannot be that, because a Version may be None."""

    UNCONDITIONAL = "unconditional"


Condition = str | int | Default


@dataclass(frozen=True)
class Passage:
    id: str
    text: str
    metadata: Metadata = field(default_factory=dict)


@dataclass(frozen=True)
class Highlight:
    """text[start:end] is a matched word or phrase."""

    start: int
    end: int


@dataclass(frozen=True)
class ListedPassage(Passage):
    """write_passages() keeps its page, its clause and its layout."""

    version: Version = None
    page: int | None = None
    """The page of its file on which the passage starts, from 1."""
    clause: str | None = None
    """The number of the clause in which it starts, such as "8.1"."""
    layout: Mapping[str, list[int]] | None = None
    """The positions of page margins within a text that release 0.2.0 has stored."""
    highlights: list[Highlight] | None = None


@dataclass(frozen=True)
class Document:
    """A whole contract of up to 16 MiB, which the cluster splits into the passages ID#0, ID#1 and so on."""

    id: str
    text: str
    metadata: Metadata = field(default_factory=dict)


@dataclass(frozen=True)
class Deletion:
    id: str


@dataclass(frozen=True)
class StoredPassage:
    id: str
    text: str
    metadata: Metadata
    version: Version
    shard: int
    space: str
    etag: str = ""
    """Pass it as if_match. Unlike version, it is also set for an API key with a filter."""
    page: int | None = None
    clause: str | None = None


@dataclass(frozen=True)
class Hit:
    id: str
    text: str
    metadata: Metadata
    version: Version
    distance: int
    score: float
    copy_count: int | None = None
    """With collapse=True, the number of matching passages that have this text."""
    rerank_score: float | None = None
    """With rerank=True, the value by which the hits are ordered, highest first."""
    page: int | None = None
    clause: str | None = None
    group_index: int | None = None
    """With hits_per_group, the rank of the hit's group on its page, from 0."""
    highlights: list[Highlight] | None = None


FieldType = Literal["keyword", "number", "date"]


@dataclass(frozen=True)
class FieldDeclaration:
    field: str
    type: FieldType
    format: str | None
    required: bool


@dataclass(frozen=True)
class Group:
    """One value of a metadata field, with the number of its passages or distinct values."""

    value: str | int | float | bool
    count: int


@dataclass(frozen=True)
class ExcludedShard:
    shard: int
    reason: str


@dataclass(frozen=True)
class SearchAnswer:
    hits: list[Hit]
    space: str
    took_ms: float
    next_cursor: str | None = None
    """Pass it as cursor to get the next page. None on the last page."""


@dataclass(frozen=True)
class LineError:
    """A write of write_passages or write_documents that was not acknowledged."""

    index: int
    """Its position in the input, from 0."""
    id: str
    message: str
    is_outcome_unknown: bool
    """False if the write was certainly not applied."""
