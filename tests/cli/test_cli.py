"""The commands, as a user runs them."""

import gzip
import json
import uuid

import pytest
from support.binary import get_model_space, run_driftless
from support.client import encode_json_lines
from support.corpus import write_passages
from support.drift import wait_for_repair
from support.ports import PortRange

pytestmark = pytest.mark.xdist_group("cli")

FILE_VARIANTS = {
    "clean": lambda content: content,
    "byte_order_mark": lambda content: b"\xef\xbb\xbf" + content,
    "crlf": lambda content: content.replace(b"\n", b"\r\n"),
    "blank_lines": lambda content: b"\n" + content.replace(b"\n", b"\n \t\n\r\n"),
    "no_final_newline": lambda content: content.rstrip(),
    "underscore_id": lambda content: content.replace(b'"id"', b'"_id"'),
    "gzip": gzip.compress,
    "concatenated_gzip": lambda content: gzip.compress(content[:100]) + gzip.compress(content[100:]),
    "combined": lambda content: gzip.compress(b"\xef\xbb\xbf" + content.replace(b"\n", b"\r\n\r\n").rstrip()),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def passages(sample_passages):
    """20 passages with unique IDs, which the filter batch=<metadata["batch"]> selects."""
    batch = uuid.uuid4().hex
    return [
        {
            "id": f"{batch}-{index:02}",
            "text": passage["text"],
            "metadata": {"batch": batch, "odd": str(index % 2)},
        }
        for index, passage in enumerate(sample_passages[::80])
    ]


def list_stored_passages(cluster, passages):
    hits = cluster.client.search("text", k=1000, filter={"batch": passages[0]["metadata"]["batch"]})["hits"]
    return [{key: hit[key] for key in passages[0]} for hit in sorted(hits, key=lambda hit: hit["id"])]


def test_manifest_describes_running_processes(cluster):
    manifest = cluster.read_manifest()
    assert (
        manifest["gateways"][0] == f"http://127.0.0.1:{cluster.base_port}" and len(manifest["gateways"]) == 2
    )
    assert {process["role"] for process in manifest["processes"]} == {"node", "gateway", "controller", "etcd"}
    for process in manifest["processes"]:
        assert cluster.is_running(process["name"]) and process["argv"]
        assert process["address"].startswith("127.0.0.1:")
        assert cluster.get_data_directory(process["name"]).is_dir() and cluster.read_log(process["name"])


@pytest.mark.parametrize("variant", FILE_VARIANTS)
def test_file_variant_loads_like_clean_file(cluster, passages, model_path, embedder, tmp_path, variant):
    path = tmp_path / ("passages.jsonl.gz" if "gzip" in variant else "passages.jsonl")
    path.write_bytes(FILE_VARIANTS[variant](encode_json_lines(passages)))
    cluster.run_command("load", path)
    assert list_stored_passages(cluster, passages) == passages
    run_driftless("model", "embed", "--model", model_path, path, "--output", tmp_path / "codes")
    expected_vectors = embedder.embed_passages([passage["text"] for passage in passages])
    assert embedder.split_vectors((tmp_path / "codes").read_bytes()) == expected_vectors


def test_load_keeps_extra_fields_and_refuses_objects_unless_ignored(cluster, passages, tmp_path):
    lines = [
        {"id": passage["id"], "text": passage["text"], "payload": {}, "vector": [1]} | passage["metadata"]
        for passage in passages
    ]
    path = write_passages(tmp_path / "export.jsonl", lines)
    result = cluster.run_command("load", path, check=False)
    assert result.returncode != 0 and "--ignore-field payload" in result.stderr
    assert list_stored_passages(cluster, passages) == []
    cluster.run_command("load", "--ignore-field", "payload", "--ignore-field", "vector", path)
    assert list_stored_passages(cluster, passages) == passages


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (gzip.compress(b"") + b"{}", "trailing data"),
        (b"%PDF-1.7", "load --documents"),
        (b"[\n{},\n{}\n]", "JSON array"),
    ],
    ids=["trailing_data", "pdf", "array"],
)
def test_load_names_an_unsupported_format(cluster, tmp_path, content, cause):
    (tmp_path / "input").write_bytes(content)
    result = cluster.run_command("load", tmp_path / "input", check=False)
    assert result.returncode != 0 and cause in result.stderr and len(result.stderr.splitlines()) <= 2


@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be", "utf-32-le", "utf-32-be", "utf-8"])
@pytest.mark.parametrize("name", ["lease.txt", "lease.txt.gz"])
def test_load_refuses_a_text_file_with_nul_bytes(cluster, tmp_path, encoding, name):
    text = "Either party may terminate.\r\n" + "\0" * (encoding == "utf-8")
    path = tmp_path / name
    path.write_bytes(gzip.compress(text.encode(encoding)) if name.endswith(".gz") else text.encode(encoding))
    result = cluster.run_command("load", "--documents", path, check=False)
    assert result.returncode != 0 and name in result.stderr and "UTF-16" in result.stderr
    assert cluster.client.get_passage(f"{path}#0") is None


def test_load_accepts_numeric_ids(cluster, tmp_path):
    ids = [0, 42, -7, 2**53 + 1, 2**64 - 1]
    path = write_passages(
        tmp_path / "numeric.jsonl", [{"id": number, "text": f"n{number}"} for number in ids]
    )
    cluster.run_command("load", path)
    assert [cluster.client.get_passage(str(number))["text"] for number in ids] == [f"n{n}" for n in ids]


def test_load_keeps_last_line_of_repeated_id(cluster, tmp_path):
    paths = [
        write_passages(
            tmp_path / f"{part}.jsonl",
            [{"id": f"repeated-{line % 7}", "text": f"part {part} line {line}"} for line in range(21_000)],
        )
        for part in range(2)
    ]
    cluster.run_command("load", *paths)
    for index in range(7):
        assert cluster.client.get_passage(f"repeated-{index}")["text"] == f"part 1 line {20_993 + index}"


def test_load_reports_broken_lines_and_keeps_the_others(cluster, passages, tmp_path):
    path = tmp_path / "broken.jsonl"
    lines = encode_json_lines(passages).splitlines(keepends=True)
    lines[10:10] = [b"\n" * 4000, b"{broken\n", b"\n" * 100, b'{"id": "x", "text": "\xff"}\n']
    path.write_bytes(b"".join(lines))
    result = cluster.run_command("load", path, check=False)
    output = result.stdout + result.stderr
    assert result.returncode != 0 and "4011" in output and "4112" in output
    assert list_stored_passages(cluster, passages) == passages


@pytest.mark.parametrize(
    "corrupt",
    [
        pytest.param(lambda content: gzip.compress(content)[:-200], id="truncated_gzip"),
        pytest.param(lambda content: content.decode().encode("utf-16"), id="utf16"),
    ],
)
def test_load_fails_on_unreadable_file(cluster, passages, tmp_path, corrupt):
    path = tmp_path / "unreadable.jsonl"
    path.write_bytes(corrupt(encode_json_lines(passages)))
    result = cluster.run_command("load", path, check=False)
    assert result.returncode != 0 and path.name in result.stderr


def test_search_prints_hits_in_order(cluster, passages):
    cluster.client.load_passages(passages)
    batch = passages[0]["metadata"]["batch"]
    arguments = ("search", "payment terms", "--k", 3, "--filter", f"batch={batch}", "--filter", "odd=1")
    output = cluster.run_command(*arguments).stdout
    hits = cluster.client.search("payment terms", k=3, filter={"batch": batch, "odd": "1"})["hits"]
    printed_ids = sorted((passage["id"] for passage in passages if passage["id"] in output), key=output.index)
    assert printed_ids == [hit["id"] for hit in hits]


def test_search_does_not_print_terminal_control_sequences(cluster):
    cluster.client.put_passage("escape\x1b[2J", "clause \x1b]0;title\x07 text", {"kind": "escape"})
    output = cluster.run_command("search", "clause", "--filter", "kind=escape").stdout
    assert "clause" in output and "\x1b" not in output and "\x07" not in output


def test_status_shows_space_and_replica_states(cluster):
    space = cluster.wait_until_verified()["space"]
    output = cluster.run_command("status").stdout
    assert space[:8] in output and "verified" in output


def test_fault_command_injects_drift(loaded_cluster):
    arguments = ("--kind", "weights", "--shard", 1, "--replica", 0, "--magnitude", 0.02, "--seed", 3)
    loaded_cluster.run_command("fault", *arguments, "--stored-fraction", 1)
    assert wait_for_repair(loaded_cluster, previous_alarm_count=0)["drift_alarm_count"] == 1


def test_fault_command_requires_one_spelling_of_kind(cluster):
    output = cluster.run_command("fault", "--help").stdout
    assert "as kind or as --kind" in output and "REQUIRED" not in output


@pytest.mark.parametrize(
    ("arguments", "expected_word"),
    [
        (["load", "missing.jsonl"], "missing.jsonl"),
        (["search", " "], "query"),
        (["search", "audit", "--k", "1001"], "1000"),
        (["search", "audit", "--filter", "party"], "party"),
        (["fault", "--kind", "unknown", "--shard", "0"], "unknown"),
        (["fault", "unknown", "--shard", "0"], "unknown"),
        (["fault", "--shard", "0"], "kind is required"),
    ],
    ids=str,
)
def test_client_command_reports_bad_argument(cluster, arguments, expected_word):
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode != 0 and expected_word in result.stderr


def test_client_command_reports_unreachable_gateway():
    ports = PortRange()
    result = run_driftless("status", "--url", f"http://127.0.0.1:{ports.base_port}", check=False)
    ports.release()
    assert result.returncode != 0 and str(ports.base_port) in result.stderr


def test_cluster_start_does_not_duplicate_running_process(cluster):
    pid = cluster.get_process("node-0")["pid"]
    run_driftless("cluster", "start", "--directory", cluster.directory, "node-0", check=False)
    assert cluster.get_process("node-0")["pid"] == pid and cluster.is_running("node-0")
    result = run_driftless("cluster", "start", "--directory", cluster.directory, "node-9", check=False)
    assert result.returncode != 0 and "node-9" in result.stderr


def test_model_fit_is_reproducible(model_path, other_model_path, sample_passages, tmp_path):
    passage_path = write_passages(tmp_path / "passages.jsonl", sample_passages)
    run_driftless("model", "fit", passage_path, "--output", tmp_path / "model", "--seed", 1)
    assert get_model_space(tmp_path / "model") == get_model_space(model_path)
    assert get_model_space(other_model_path) != get_model_space(model_path)


def test_model_inspect_rejects_damaged_bundle(model_path, tmp_path):
    content = model_path.read_bytes()
    middle = len(content) // 2
    flipped = content[:middle] + bytes([content[middle] ^ 1]) + content[middle + 1 :]
    for damaged in (b"", json.dumps({}).encode(), content[:middle], flipped):
        (tmp_path / "damaged.model").write_bytes(damaged)
        result = run_driftless("model", "inspect", tmp_path / "damaged.model", check=False)
        assert result.returncode != 0 and "damaged.model" in result.stderr
