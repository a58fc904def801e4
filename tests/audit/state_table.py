"""The states that each ID can have had, as columns, for the checks that involve all IDs."""

import numpy as np

from .dataset import list_covering_shards
from .metadata import COLLAPSE_KEYS, FILTERS, METADATA, is_inside_wall

STATE_TYPE = [
    ("id", "i8"),
    ("text", "i8"),
    ("metadata", "i8"),
    ("from", "f8"),
    ("until", "f8"),
]
FILTER_MASKS = np.array([[predicate(metadata) for metadata in METADATA] for _, predicate in FILTERS])
WALL_MASK = np.array([is_inside_wall(metadata) for metadata in METADATA])


def get_metadata_mask(record):
    """Return, for each entry of METADATA, whether it passes the filter and the wall of record."""
    return FILTER_MASKS[record["filter"]] & (WALL_MASK | (record["key"] != "walled"))


def number_values(values):
    """Return equal integers for equal values, and 0 for None."""
    numbers = {None: 0}
    return np.array([numbers.setdefault(value, len(numbers)) for value in values])


class StateTable:
    """writes have their final visibility bounds. An ID is its rank in `ids`, and a delete has the text -1."""

    def __init__(self, writes, shard_count, max_split_count):
        self.ids = sorted({write.id for write in writes}, key=str.encode)
        self.id_ranks = {passage_id: rank for rank, passage_id in enumerate(self.ids)}
        self._covering_shards = np.array([list_covering_shards(each, shard_count) for each in self.ids])
        self.shard_count = shard_count
        self.max_split_count = max_split_count
        rows = [
            (self.id_ranks[write.id], -1 if write.text is None else write.text)
            + (write.metadata, write.visible_from, write.visible_until)
            for write in writes
        ]
        states = np.array(rows, dtype=STATE_TYPE)
        order = np.argsort(states["id"])
        self.by_id = {name: states[name][order] for name, _ in STATE_TYPE}
        order = np.argsort(states["text"])
        self.by_text = {name: states[name][order] for name in ("text", "id", "metadata")}
        self._document_groups = number_values(each.rpartition("#")[0] or None for each in self.ids)
        self._groups = {field: number_values(map(key, METADATA)) for field, key in COLLAPSE_KEYS.items()}

    def is_in_shards(self, id_ranks, shards):
        """Return, for each of id_ranks, whether one of shards holds or has held its key."""
        if not shards or not len(id_ranks):
            return np.zeros(len(id_ranks), dtype=bool)
        return np.isin(self._covering_shards[id_ranks], list(shards)).any(axis=1)

    def get_groups(self, field, id_ranks, metadata_indexes):
        """Return equal integers for the states that collapse by field, and 0 for those that count singly."""
        if field == "document":
            return self._document_groups[id_ranks]
        return self._groups[field][metadata_indexes]
