"""The metadata that an audit writes, its filters and wall, and their meaning by Python's own parsers."""

import contextlib
import unicodedata
from datetime import UTC, datetime
from fractions import Fraction

PLAIN_METADATA = [
    {"type": type_name, "client": client, "amount": amount, "offices": offices}
    for type_name in ("license", "lease", "loan")
    for client in ("acme", "globex", "initech")
    for amount in (7, 1000, 4999.5, 5000)
    for offices in (["paris"], ["rome", "oslo"])
]
# Equal and adjacent values, as databases and other languages write them. The list lengths are coprime.
SPELLINGS = {
    "client": ["ACME", " acme ", "ａｃｍｅ", "ac\u200bme", "acme inc", "globex", "initech", "Globex", "acmé"],
    "offices": [["oslo", "rome"], ["paris"]],
    "party": ["Müller", "Mu\u0308ller", "Muller", "müller", None],
    "matter": [7, 7.0, "7", "007", 8, 8.0, 70],
    "serial": [2**53, 2**53 + 1, 2**53 + 2, 2**63, 2**64 + 1, 10**30, 10**30 + 1, -(2**53) - 1, 0, 0.1, 1e-7],
    "signed": [
        *("2024-03-01T10:00Z", "2024-03-01 10:00:00", "2024-03-01T11:00:00+01:00", "20240301T100000Z"),
        *("2024-03-01T10:00:00.000001Z", "2024-03-01 09:59:59.999999+00", "2024-03-01T04:30:00-0530"),
        *("2024-03-01", "2024-W09-5", "2024-02-29T23:30:00-01:00", "2024-03-01T00:30:00+01:00"),
        *("2024-03-02T00:00:00.000Z", "2024-03-01T23:59:59,5"),
        *("1 March 2024", "2024/03/01 10:00", "2024年3月2日", "Feb. 29, 2024"),
    ],
}
NON_ISO_TIME_FORMATS = ["%d %B %Y", "%Y/%m/%d %H:%M", "%Y年%m月%d日", "%b. %d, %Y"]
SPELLED_METADATA = [
    {
        **PLAIN_METADATA[index % 72],
        **{name: values[index % len(values)] for name, values in SPELLINGS.items()},
        # These fill many blocks of an attribute dictionary, and some are prefixes of others.
        "docket": f"EU/{index}",
        "pages": [index, 1000 - 3 * index][: index % 3],
    }
    for index in range(216)
]
SHARED_METADATA = PLAIN_METADATA + SPELLED_METADATA
# Each client that deletes by filter has its own `owner`, with one entry inside the wall and one outside.
OWNER_COUNT = 16
METADATA = SHARED_METADATA + [
    {**PLAIN_METADATA[0], "client": client, "owner": owner}
    for owner in range(OWNER_COUNT)
    for client in ("globex", "Acme")
]
# Only a put of one passage of a document has this entry, and it leaves out the field `document`.
EDITED_METADATA_INDEX = len(METADATA)
METADATA.append(PLAIN_METADATA[4])


def get_matter(metadata):
    matter = metadata.get("matter")
    return matter if matter in (None, "007") else Fraction(matter)


def get_party(metadata):
    return metadata.get("party") and unicodedata.normalize("NFC", metadata["party"])


def parse_time(text):
    for time_format in NON_ISO_TIME_FORMATS:
        with contextlib.suppress(ValueError):
            return datetime.strptime(text, time_format).replace(tzinfo=UTC)
    parsed = datetime.fromisoformat(text)
    return parsed.replace(tzinfo=parsed.tzinfo or UTC)


def is_signed_between(metadata, first, last):
    return "signed" in metadata and parse_time(first) <= parse_time(metadata["signed"]) <= parse_time(last)


# Above 32 KiB, gateways and nodes parse a filter on separate threads.
LONG_DOCKET_LIST = [f"EU/{index}" for index in range(0, 12_000, 3)]
# Each entry is a filter and a predicate with the same meaning.
PLAIN_FILTERS = [
    (None, lambda metadata: True),
    ({"type": "lease"}, lambda metadata: metadata["type"] == "lease"),
    ({"type": ["license", "loan"]}, lambda metadata: metadata["type"] != "lease"),
    ({"client": {"none_of": ["globex"]}}, lambda metadata: metadata["client"] != "globex"),
    ({"amount": {"gte": 1000, "lt": 5000}}, lambda metadata: 1000 <= metadata["amount"] < 5000),
    (
        {"amount": "7", "offices": "oslo", "client": "initech"},
        lambda metadata: (
            (metadata["amount"], metadata["client"]) == (7, "initech") and "oslo" in metadata["offices"]
        ),
    ),
    ({"type": "absent"}, lambda metadata: False),
]
FILTERS = PLAIN_FILTERS + [
    ({"party": "Mu\u0308ller"}, lambda metadata: get_party(metadata) == "Müller"),
    ({"matter": 7.0}, lambda metadata: get_matter(metadata) == 7),
    ({"matter": {"none_of": [7, 8]}}, lambda metadata: get_matter(metadata) not in (7, 8)),
    ({"serial": [2**53 + 1, 10**30]}, lambda metadata: metadata.get("serial") in (2**53 + 1, 10**30)),
    ({"serial": {"gt": 2**53, "lte": 10**30}}, lambda metadata: 2**53 < metadata.get("serial", 0) <= 10**30),
    (
        {"signed": "2024-03-01"},
        lambda metadata: is_signed_between(metadata, "2024-03-01", "2024-03-01T23:59:59.999999"),
    ),
    (
        {"signed": {"gte": "2024-03-01 10:00", "lte": "2024-03-01T12:00:00+02:00"}},
        lambda metadata: is_signed_between(metadata, "2024-03-01T10:00", "2024-03-01T10:00"),
    ),
    ({"owner": {"gte": 0}}, lambda metadata: "owner" in metadata),
    (
        {"docket": ["EU/1", "EU/17", "EU/215", "EU/"]},
        lambda metadata: metadata.get("docket") in ("EU/1", "EU/17", "EU/215"),
    ),
    (
        {"pages": {"gt": 200, "lte": 700}, "type": "lease"},
        lambda metadata: (
            metadata["type"] == "lease" and any(200 < count <= 700 for count in metadata.get("pages", []))
        ),
    ),
    (
        {"docket": {"none_of": LONG_DOCKET_LIST}},
        lambda metadata: metadata.get("docket") not in LONG_DOCKET_LIST,
    ),
]
# Filters and walls name these fields before any passage has them, and after the last one is deleted.
FIELD_TYPES = {
    **dict.fromkeys(["type", "client", "offices", "party", "matter", "docket"], "keyword"),
    **dict.fromkeys(["amount", "serial", "pages", "owner"], "number"),
    "signed": "date",
}
PLAIN_WALL = {"allow": {"type": ["license", "lease"]}, "deny": {"client": "acme"}}
WALL = {**PLAIN_WALL, "deny": {"client": "acme", "matter": 8.0}}
# The value by which a passage collapses, for each field. With None, the passage counts singly.
COLLAPSE_KEYS = {
    "type": lambda metadata: metadata["type"],
    "client": lambda metadata: metadata["client"],
    "offices": lambda metadata: frozenset(metadata["offices"]),
    "matter": get_matter,
    "party": get_party,
    "serial": lambda metadata: metadata.get("serial"),
    "owner": lambda metadata: metadata.get("owner"),
}


def evaluate_wall_conditions(metadata):
    client = unicodedata.normalize("NFKC", metadata["client"]).casefold().replace("\u200b", "").strip()
    return [metadata["type"] != "loan", client != "acme", get_matter(metadata) != 8]


def is_inside_wall(metadata):
    return all(evaluate_wall_conditions(metadata))


def lifts_wall(stored_metadata, new_metadata):
    results = zip(
        evaluate_wall_conditions(stored_metadata), evaluate_wall_conditions(new_metadata), strict=True
    )
    return (False, True) in results


def build_metadata(metadata_index, tag):
    """Return the metadata of a put. The unique tag identifies the write in every later reply."""
    return {**METADATA[metadata_index], "tag": tag}
