#!/usr/bin/python3
"""Times documents, counts, phrases, list, update, delete and collapse through each interface, beside `bench run`.

The cluster must hold the mixed corpus of `driftless bench`, a part of which this deletes. Each output line has one
operation's duration and the latency of the concurrent searches.
"""

import argparse
import itertools
import json
import random
import re
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Callable
from typing import Any, Protocol

from driftless import Client, Document

Conditions = dict[str, list[str]]
TIMEOUT_MS = 30_000


class Interface(Protocol):
    def count_passages(self, conditions: Conditions, **options: str) -> int: ...
    def list_passages(self, conditions: Conditions, limit: int) -> int: ...
    def delete_passages(self, conditions: Conditions) -> int: ...
    def write_documents(self, documents: list[Document]) -> int: ...
    def read_document(self, document_id: str, start: int, limit: int) -> int: ...
    def update_passages(self, conditions: Conditions, field: str, value: str) -> int: ...
    def search_collapsed(self, query: str, field: str) -> int: ...
    def search_phrase(self, query: str, conditions: Conditions, **options: str) -> int: ...


def encode_documents(documents: list[Document]) -> bytes:
    return "\n".join(json.dumps(vars(document)) for document in documents).encode()


def format_flags(options: dict[str, str]) -> list[str]:
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]


class HttpInterface:
    def __init__(self, url: str) -> None:
        self._url = url

    def send_request(self, name: str, body: bytes | dict[str, Any]) -> Any:
        data = body if isinstance(body, bytes) else json.dumps(body).encode()
        with urllib.request.urlopen(f"{self._url}/v1/{name}", data) as response:
            return json.load(response)

    def count_passages(self, conditions: Conditions, **options: str) -> int:
        reply = self.send_request("count", {"filter": conditions, **options})
        return len(reply["groups"]) if "groups" in reply else int(reply["count"])

    def search_phrase(self, query: str, conditions: Conditions, **options: str) -> int:
        body = {"query": query, "filter": conditions, "timeout_ms": TIMEOUT_MS, **options}
        return len(self.send_request("search", body)["hits"])

    def list_passages(self, conditions: Conditions, limit: int) -> int:
        listed_count, cursor = 0, None
        while True:
            page = self.send_request("list", {"filter": conditions, "limit": 1000, "cursor": cursor})
            listed_count, cursor = listed_count + len(page["passages"]), page["next_cursor"]
            if cursor is None or listed_count >= limit:
                return listed_count

    def delete_passages(self, conditions: Conditions) -> int:
        return int(self.send_request("delete", {"filter": conditions})["deleted_count"])

    def write_documents(self, documents: list[Document]) -> int:
        return int(self.send_request("documents", encode_documents(documents))["passage_count"])

    def read_document(self, document_id: str, start: int, limit: int) -> int:
        read_count = 0
        while True:
            query = f"id={document_id}&start={start}&limit={min(limit - read_count, 1000)}"
            with urllib.request.urlopen(f"{self._url}/v1/document?{query}") as response:
                page = json.load(response)
            read_count, start = read_count + len(page["passages"]), page["next_start"]
            if start is None or read_count >= limit:
                return read_count

    def update_passages(self, conditions: Conditions, field: str, value: str) -> int:
        return int(
            self.send_request("update", {"filter": conditions, "set": {field: value}})["updated_count"]
        )

    def search_collapsed(self, query: str, field: str) -> int:
        return len(
            self.send_request("search", {"query": query, "collapse": field, "timeout_ms": TIMEOUT_MS})["hits"]
        )


class CommandInterface:
    def __init__(self, url: str, binary: str) -> None:
        self._url = url
        self._binary = binary

    def run_command(self, arguments: list[str], conditions: Conditions, stdin: bytes = b"") -> bytes:
        flags = [f"--filter={field}={value}" for field, values in conditions.items() for value in values]
        return subprocess.check_output([self._binary, *arguments, "--url", self._url, *flags], input=stdin)

    def count_passages(self, conditions: Conditions, **options: str) -> int:
        output = self.run_command(["count", *format_flags(options)], conditions)
        return output.count(b"\n") if "group_by" in options else int(output)

    def search_phrase(self, query: str, conditions: Conditions, **options: str) -> int:
        arguments = ["search", query, "--json", f"--timeout-ms={TIMEOUT_MS}", *format_flags(options)]
        return len(json.loads(self.run_command(arguments, conditions))["hits"])

    def list_passages(self, conditions: Conditions, limit: int) -> int:
        return self.run_command(["list", f"--limit={limit}"], conditions).count(b"\n")

    def delete_passages(self, conditions: Conditions) -> int:
        return int(self.run_command(["delete"], conditions).split()[0])

    def write_documents(self, documents: list[Document]) -> int:
        summary = self.run_command(["load", "--documents", "-"], {}, encode_documents(documents))
        return int(re.findall(rb"(\d+) passages,", summary)[0])

    def read_document(self, document_id: str, start: int, limit: int) -> int:
        return self.run_command(["document", document_id, f"--start={start}", f"--limit={limit}"], {}).count(
            b"\n"
        )

    def update_passages(self, conditions: Conditions, field: str, value: str) -> int:
        return int(self.run_command(["update", f"--set={field}={value}"], conditions).split()[0])

    def search_collapsed(self, query: str, field: str) -> int:
        arguments = ["search", query, "--json", f"--collapse-field={field}", f"--timeout-ms={TIMEOUT_MS}"]
        return len(json.loads(self.run_command(arguments, {}))["hits"])


class PythonInterface:
    def __init__(self, url: str) -> None:
        self._client = Client(url)

    def count_passages(self, conditions: Conditions, **options: Any) -> int:
        if group_field := options.pop("group_by", None):
            return len(self._client.count_groups(group_field, conditions, **options))
        return self._client.count_passages(conditions, **options)

    def search_phrase(self, query: str, conditions: Conditions, **options: Any) -> int:
        return len(self._client.search(query, filter=conditions, timeout_ms=TIMEOUT_MS, **options).hits)

    def list_passages(self, conditions: Conditions, limit: int) -> int:
        return sum(1 for _ in itertools.islice(self._client.list_passages(conditions), limit))

    def delete_passages(self, conditions: Conditions) -> int:
        return self._client.delete_passages(conditions)

    def write_documents(self, documents: list[Document]) -> int:
        return self._client.write_documents(documents)

    def read_document(self, document_id: str, start: int, limit: int) -> int:
        return len(self._client.get_document(document_id, start=start, limit=limit) or [])

    def update_passages(self, conditions: Conditions, field: str, value: str) -> int:
        return self._client.update_passages(conditions, set={field: value})

    def search_collapsed(self, query: str, field: str) -> int:
        return len(self._client.search(query, collapse=field, timeout_ms=TIMEOUT_MS).hits)


def stay_idle(_: Interface) -> int:
    time.sleep(0.1)
    return 0


def make_operations(texts: list[str], passage_count: int) -> dict[str, Callable[[Interface], int]]:
    def draw_contracts(contract_count: int) -> Conditions:
        return {
            "contract": [
                f"contract-{index}" for index in random.sample(range(passage_count // 50), contract_count)
            ]
        }

    def draw_query() -> str:
        return " ".join(re.findall(r"\w+", random.choice(texts))[5:13]) or "notice"

    names = sorted({name for text in texts for name in re.findall(r"[A-Z]\w+ [A-Z]\w+(?=, Inc\.)", text)})

    def draw_name() -> str:
        return str(random.choice(names))

    def make_document(number: int, paragraph_count: int) -> Document:
        return Document(f"document-{number}", "\n\n".join(random.choices(texts, k=paragraph_count)))

    contracts = [make_document(number, 100) for number in range(200)]
    large_document = make_document(200, 18_000)
    return {
        "idle": stay_idle,
        "count all": lambda api: api.count_passages({}),
        "count half": lambda api: api.count_passages({"office": ["office-0"]}),
        "group half by type": lambda api: api.count_passages(
            {"office": ["office-0"]}, group_by="contract_type"
        ),
        "group half by contract": lambda api: api.count_passages(
            {"office": ["office-0"]}, group_by="contract"
        ),
        "group half by date": lambda api: api.count_passages({"office": ["office-0"]}, group_by="signed"),
        "group contracts by type": lambda api: api.count_passages(
            {}, group_by="contract_type", distinct="contract"
        ),
        "phrase: count a name": lambda api: api.count_passages({}, contains=draw_name()),
        "phrase: contracts with a name": lambda api: api.count_passages(
            {}, contains=draw_name(), group_by="contract"
        ),
        "phrase: count in 1,000 contracts": lambda api: api.count_passages(
            draw_contracts(1000), contains="as is"
        ),
        "phrase: search a name": lambda api: api.search_phrase(draw_query(), {}, contains=draw_name()),
        "phrase: search stop words": lambda api: api.search_phrase(draw_query(), {}, contains="as is"),
        "phrase: search without a word": lambda api: api.search_phrase(
            draw_query(), {}, excludes="agreement"
        ),
        "phrase: search in 1,000 contracts": lambda api: api.search_phrase(
            draw_query(), draw_contracts(1000), contains="of is the as"
        ),
        "list a contract": lambda api: api.list_passages(draw_contracts(1), 1000),
        "list 500,000": lambda api: api.list_passages({"office": ["office-0"]}, 500_000),
        "collapse by contract": lambda api: api.search_collapsed(draw_query(), "contract"),
        "collapse by contract_type": lambda api: api.search_collapsed(draw_query(), "contract_type"),
        "collapse by office": lambda api: api.search_collapsed(draw_query(), "office"),
        "collapse by language": lambda api: api.search_collapsed(draw_query(), "language"),
        "amend a contract": lambda api: api.write_documents([make_document(201, random.randint(50, 150))]),
        "load 200 contracts": lambda api: api.write_documents(contracts),
        "load a large document": lambda api: api.write_documents([large_document]),
        # These read what the loads above have written.
        "read a contract": lambda api: api.read_document(f"document-{random.randrange(200)}", 0, 1000),
        "read 3 passages of a large document": lambda api: api.read_document(
            large_document.id, random.randrange(10_000), 3
        ),
        "read a large document": lambda api: api.read_document(large_document.id, 0, 1_000_000),
        "update a contract": lambda api: api.update_passages(
            draw_contracts(1), "review", f"r{random.random()}"
        ),
        "update 1,000 contracts": lambda api: api.update_passages(
            draw_contracts(1000), "review", f"r{random.random()}"
        ),
        "delete a contract": lambda api: api.delete_passages(draw_contracts(1)),
        "delete 1,000 contracts": lambda api: api.delete_passages(draw_contracts(1000)),
    }


def measure_operation(
    operation: Callable[[Interface], int], interface: Interface, search_command: list[str]
) -> dict[str, Any]:
    durations_ms, item_counts = [], []
    with subprocess.Popen(search_command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as searches:
        while searches.poll() is None:
            start_s = time.perf_counter()
            item_counts.append(operation(interface))
            durations_ms.append(1000 * (time.perf_counter() - start_s))
        report = json.loads(searches.communicate()[0])["steps"][0]["searches"]
    return {
        "run_count": len(durations_ms),
        "item_count": statistics.median_low(item_counts),
        "median_ms": round(statistics.median(durations_ms), 1),
        "max_ms": round(max(durations_ms), 1),
        "searches": {field: report[field] for field in ("full_share", "p50_ms", "p99_ms")},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", help="the source files of the corpus")
    parser.add_argument("--count", type=int, required=True, help="passages in the corpus")
    parser.add_argument("--url", default="http://127.0.0.1:7700")
    parser.add_argument("--driftless", default="driftless")
    parser.add_argument("--rate", default=100, help="concurrent searches per second")
    parser.add_argument("--duration", default=3, help="seconds per operation and interface")
    parser.add_argument("--only", default="", help='a pattern that "INTERFACE: OPERATION" must contain')
    options = parser.parse_args()

    corpus = [*options.files, "--profile=mixed", f"--count={options.count}"]
    sources = subprocess.check_output([options.driftless, "bench", "sources", *corpus])
    texts = [json.loads(line)["text"] for line in sources.splitlines()]
    search_command = [
        options.driftless,
        "bench",
        "run",
        *corpus,
        f"--url={options.url}",
        f"--rate={options.rate}",
    ]
    search_command += [f"--duration={options.duration}", "--warmup=0", "--write-rate=0", "--check-count=0"]
    interfaces: dict[str, Interface] = {
        "http": HttpInterface(options.url),
        "command": CommandInterface(options.url, options.driftless),
        "python": PythonInterface(options.url),
    }
    for operation_name, operation in make_operations(texts, options.count).items():
        for interface_name, interface in interfaces.items():
            if re.search(options.only, name := f"{interface_name}: {operation_name}"):
                print(name, json.dumps(measure_operation(operation, interface, search_command)), flush=True)


if __name__ == "__main__":
    main()
