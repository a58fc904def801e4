#!/usr/bin/python3
"""Times counts and searches with text conditions through HTTP, on a cluster that holds the mixed corpus of `bench`.

It also times plain searches beside those requests. It adds one passage with an order number. With --check, it also compares each count with a plain scan of the corpus.
"""

import argparse
import collections
import http.client
import itertools
import json
import random
import re
import statistics
import subprocess
import threading
import time
import unicodedata
from collections.abc import Callable, Iterator
from typing import Any

TIMEOUT_MS = 30_000
SEARCH_INTERVAL_S = 0.01
CONCURRENT_SEARCH_COUNT = 500
PHRASES = [
    "PO4471902",
    "409A",
    "the",
    "as is",
    "of the",
    "agreement the",
    "change of control",
    "of the company",
]
EXPRESSIONS = ["indemnif! /5 negligence", '"force majeure" OR "act of god"', "terminat! AND NOT notice"]
DOCUMENT_COUNTS = [
    {"distinct": "document"},
    {"distinct": "document", "group_by": "contract_type"},
    {"distinct": "document", "excludes": "force majeure", "scope": "document"},
    {"distinct": "document", "contains": "of the company", "scope": "document"},
]
WORD_PATTERN = re.compile(r"(?:[^\W_]|(?<=\d)[.,](?=\d))+|[$%€£¥]")


def split_words(text: str) -> list[str]:
    if not text.isascii():
        text = "".join(
            part for part in unicodedata.normalize("NFKD", text) if not unicodedata.combining(part)
        )
    return WORD_PATTERN.findall(text.casefold())


class Gateway:
    def __init__(self, address: str) -> None:
        self._connection = http.client.HTTPConnection(address)

    def send_request(self, method: str, path: str, body: dict[str, Any]) -> tuple[float, Any]:
        """Returns the duration in milliseconds, and the reply."""
        start_s = time.perf_counter()
        self._connection.request(method, path, json.dumps(body))
        reply = json.load(self._connection.getresponse())
        return 1000 * (time.perf_counter() - start_s), reply

    def time_count(self, conditions: dict[str, str]) -> tuple[float, Any]:
        """Returns the median of three durations, and the count or the error's code."""
        runs = [self.send_request("POST", "/v1/count", conditions) for _ in range(3)]
        reply = runs[0][1]
        return statistics.median(run[0] for run in runs), reply["error"][
            "code"
        ] if "error" in reply else reply["count"]

    def time_search(self, query: str, conditions: dict[str, str]) -> float:
        body = {"query": query, "timeout_ms": TIMEOUT_MS, "allow_partial": False, **conditions}
        duration_ms, reply = self.send_request("POST", "/v1/search", body)
        if "error" in reply:
            raise SystemExit(f"the search with {conditions} failed: {reply['error']}")
        return duration_ms


def time_searches_beside(address: str, queries: list[str], send_request: Callable[[], object]) -> list[float]:
    """Repeats send_request, and returns the sorted latencies of plain searches from their scheduled times, in ms."""
    gateway = Gateway(address)
    latencies_ms: list[float] = []

    def send_searches() -> None:
        start_s = time.perf_counter()
        for index in range(CONCURRENT_SEARCH_COUNT):
            scheduled_s = start_s + index * SEARCH_INTERVAL_S
            time.sleep(max(0.0, scheduled_s - time.perf_counter()))
            gateway.time_search(queries[index % len(queries)], {})
            latencies_ms.append(1000 * (time.perf_counter() - scheduled_s))

    thread = threading.Thread(target=send_searches)
    thread.start()
    while thread.is_alive():
        send_request()
    if len(latencies_ms) < CONCURRENT_SEARCH_COUNT:
        raise SystemExit("a plain search failed")
    return sorted(latencies_ms)


def read_json_lines(command: list[str]) -> Iterator[Any]:
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        yield from map(json.loads, process.stdout or [])


def draw_pairs(texts: list[list[str]], generator: random.Random) -> list[str]:
    """Returns pairs from the text, and pairs of words that just too few passages share for the index to list them."""
    passages_by_word = collections.defaultdict(set)
    for index, words in enumerate(texts):
        for word in words:
            passages_by_word[word].add(index)
    frequent_words = [word for word, indexes in passages_by_word.items() if len(indexes) > len(texts) / 64]
    unlisted_pairs = [
        f"{first} {second}"
        for first, second in itertools.combinations(frequent_words, 2)
        if len(texts) / 72 < len(passages_by_word[first] & passages_by_word[second]) < len(texts) / 66
    ]
    long_texts = [words for words in texts if len(words) > 10 and all(map(str.isascii, words))]
    text_pairs = [" ".join(words[generator.randrange(9) :][:2]) for words in generator.sample(long_texts, 40)]
    return text_pairs + generator.sample(unlisted_pairs, 10)


def count_by_scan(corpus_command: list[str], phrases: list[str]) -> collections.Counter[str]:
    """Counts the passages in which each phrase of up to three words starts."""
    patterns = {phrase: " ".join(["", *split_words(phrase), ""]) for phrase in phrases}
    counts: collections.Counter[str] = collections.Counter()
    passages: Iterator[tuple[str, list[str]]] = itertools.chain(
        (
            (line["id"].rpartition("#")[0], split_words(line["text"]))
            for line in read_json_lines(corpus_command)
        ),
        [("", [])],
    )
    for (document, words), (next_document, next_words) in itertools.pairwise(passages):
        text = " ".join(["", *words, *(next_words[:2] if next_document == document else []), ""])
        end = len(" ".join(words))
        counts.update(phrase for phrase, pattern in patterns.items() if 0 <= text.find(pattern) < end)
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", help="the source files of the corpus")
    parser.add_argument("--count", type=int, required=True, help="passages in the corpus")
    parser.add_argument("--address", default="127.0.0.1:7700", help="of a gateway")
    parser.add_argument("--driftless", default="driftless")
    parser.add_argument("--check", action="store_true")
    options = parser.parse_args()

    corpus = [options.driftless, "bench", "corpus", *options.files, "--profile=mixed"]
    sample = [line["text"] for line in read_json_lines([*corpus, f"--count={min(options.count, 50_000)}"])]
    generator = random.Random(1)
    gateway = Gateway(options.address)
    gateway.send_request("PUT", "/v1/passages/order", {"text": "Order PO4471902."})

    counts = {}
    for field, value in [
        *(("contains", phrase) for phrase in PHRASES),
        *(("match", each) for each in EXPRESSIONS),
    ]:
        duration_ms, counts[value] = gateway.time_count({field: value})
        print(f"count {value}: {counts[value]} in {duration_ms:.1f} ms", flush=True)
    durations_ms = {}
    for pair in draw_pairs(list(map(split_words, sample)), generator):
        durations_ms[pair], counts[pair] = gateway.time_count({"contains": pair})
    slowest = max(durations_ms, key=durations_ms.__getitem__)
    median_ms = statistics.median(durations_ms.values())
    print(
        f"count {len(durations_ms)} pairs: median {median_ms:.1f} ms, slowest {durations_ms[slowest]:.1f} ms ({slowest})"
    )

    names = sorted({name for text in sample for name in re.findall(r"[A-Z]\w+ [A-Z]\w+(?=, Inc\.)", text)})
    searches: dict[str, list[float]] = collections.defaultdict(list)
    queries = [" ".join(text.split()[5:13]) or "notice" for text in generator.sample(sample, 100)]
    for query in queries:
        conditions_by_label: dict[str, dict[str, str]] = {
            "plain": {},
            "a name": {"contains": generator.choice(names)},
            "without agreement": {"excludes": "agreement"},
            **{phrase: {"contains": phrase} for phrase in ("PO4471902", "as is", "change of control")},
            EXPRESSIONS[0]: {"match": EXPRESSIONS[0]},
            "documents with PO4471902": {"contains": "PO4471902", "scope": "document"},
            "documents without force majeure": {"excludes": "force majeure", "scope": "document"},
        }
        for label, conditions in conditions_by_label.items():
            searches[label].append(gateway.time_search(query, conditions))
    for label, times_ms in searches.items():
        print(f"search {label}: median {statistics.median(times_ms):.1f} ms, slowest {max(times_ms):.1f} ms")

    for body in DOCUMENT_COUNTS:
        duration_ms, count = gateway.time_count(body)
        print(f"count {body}: {count} in {duration_ms:.1f} ms", flush=True)
    requests_by_label: dict[str, Callable[[], object]] = {
        "nothing": lambda: time.sleep(0.1),
        "counts of the slowest pair": lambda: gateway.time_count({"contains": slowest}),
        "counts of documents": lambda: gateway.time_count(DOCUMENT_COUNTS[-1]),
        "searches for names": lambda: gateway.time_search(
            generator.choice(queries), {"contains": generator.choice(names)}
        ),
    }
    for label, send_request in requests_by_label.items():
        times_ms = time_searches_beside(options.address, queries, send_request)
        print(
            f"plain search beside {label}: p99 {times_ms[len(times_ms) * 99 // 100]:.1f} ms, slowest {times_ms[-1]:.1f} ms"
        )

    if options.check:
        phrases = [phrase for phrase in counts if phrase not in EXPRESSIONS]
        expected = count_by_scan([*corpus, f"--count={options.count}"], phrases) + collections.Counter(
            ["PO4471902"]
        )
        differences = {
            phrase: (counts[phrase], expected[phrase])
            for phrase in phrases
            if counts[phrase] != expected[phrase]
        }
        print(
            f"{len(phrases) - len(differences)} counts equal a plain scan; (actual, expected) of the others: {differences}"
        )


if __name__ == "__main__":
    main()
