"""The documents of the audit, their texts, and the compact form in which a reply's passages are recorded."""

import collections
import re

from .model import Metadata, Run, get_color, merge_runs

# An update of the long group takes several steps on each shard, and its export several pages.
LONG_GROUP = "long"
MAX_PASSAGE_COUNTS = {f"short{index}": 14 for index in range(5)} | {LONG_GROUP: 2500}
GROUPS = {group: [f"{group}/{index}" for index in range(10)] for group in MAX_PASSAGE_COUNTS}
DOCUMENT_IDS = [document_id for document_ids in GROUPS.values() for document_id in document_ids]
FIELDS = ["group", *Metadata._fields]
TAG_PATTERN = re.compile(r'{"tag":"(\w+)"}')


def get_group(document_id):
    return document_id.partition("/")[0]


def build_fixed_fields(document_id):
    """An export repeats the padding for each passage, which makes it long at little cost to the writes."""
    return {"document": document_id, "group": get_group(document_id), "padding": "x" * 1000}


def build_text(texts, document_id, index, tag):
    """The passages of a document are near each other, so that a search's hits cluster on one node."""
    topic = texts[DOCUMENT_IDS.index(document_id)][:120]
    color = get_color(tag)
    # node_files.find_tags finds a tag in this notation.
    return f'{color} {{"tag":"{tag}"}} {topic} {texts[index % len(texts)][:80]} {document_id} {index} {color}'


def compact_passages(texts, passages):
    """Return the runs of each document. A passage that no client has written gets a tag that no write has."""
    runs = collections.defaultdict(list)
    for passage in passages:
        document_id, _, suffix = passage["id"].rpartition("#")
        index, metadata = int(suffix), passage["metadata"]
        tag = (match := TAG_PATTERN.search(passage["text"])) and match[1]
        if (
            not tag
            or passage["text"] != build_text(texts, document_id, index, tag)
            or not build_fixed_fields(document_id).items() <= metadata.items()
        ):
            tag = f"invalid: {passage}"
        runs[document_id].append(Run(index, index + 1, tag, Metadata(*map(metadata.get, Metadata._fields))))
    return {document_id: merge_runs(document_runs) for document_id, document_runs in runs.items()}
