"""A document that a failed write of 0.2.0 has left incomplete stays unreadable through backups and restores."""

import base64
import gzip
import hashlib
import json

from support.client import encode_json_lines
from support.documents import make_clauses, make_document, write_documents


def convert_to_format_3(directory, unfinished_ids, later_lines):
    """Rewrite a backup as 0.2.0 would have written it."""
    manifest = json.loads((directory / "manifest.json").read_text())
    for field in ("schema", "incomplete_documents", "sha256"):
        del manifest[field]
    content = gzip.compress(encode_json_lines(later_lines))
    (directory / "later.jsonl.gz").write_bytes(content)
    manifest["passage_files"].append(
        {"name": "later.jsonl.gz", "size_bytes": len(content), "sha256": hashlib.sha256(content).hexdigest()}
    )
    digests = [hashlib.sha256(each.encode()).digest()[:16] for each in unfinished_ids]
    rows = [base64.b64encode(b"\x0a\x10" + digest + b"\x12\x10" + digest).decode() for digest in digests]
    manifest |= {"format_version": 3, "unfinished_documents": rows}
    manifest["sha256"] = hashlib.sha256(json.dumps(manifest, separators=(",", ":")).encode()).hexdigest()
    (directory / "manifest.json").write_text(json.dumps(manifest))


def get_read_status(cluster, document_id):
    return cluster.client.send_request("GET", f"/v1/document?id={document_id}").status


def test_mark_survives_two_restores_and_a_load_and_ends_with_a_replacement(start_cluster, tmp_path):
    source, middle, target = (start_cluster(shards=count) for count in (1, 2, 3))
    write_documents(source, *(make_document(name, make_clauses(3)) for name in ("mixed", "whole")))
    source.run_command("backup", tmp_path / "legacy")
    convert_to_format_3(tmp_path / "legacy", ["mixed", "absent"], [{"id": "mixed#0", "delete": True}])
    middle.run_command("restore", tmp_path / "legacy")
    middle.run_command("backup", tmp_path / "current")
    target.run_command("restore", tmp_path / "current")
    for cluster in (middle, target):
        assert [get_read_status(cluster, name) for name in ("whole", "absent")] == [200, 404]
        assert get_read_status(cluster, "mixed") in (409, 503) and cluster.client.count_passages() == 5
    write_documents(target, {"id": "mixed", "delete": True}, {"id": "whole", "delete": True})
    passage_files = (tmp_path / "current").glob("passages-*.jsonl.gz")
    load = target.run_command("load", "--date-order", "keep", *passage_files, check=False)
    assert load.returncode == 1 and '"mixed" as a mixture' in load.stderr
    assert [get_read_status(target, name) for name in ("whole", "mixed")] == [200, 404]
    write_documents(target, make_document("mixed", make_clauses(2)))
    assert get_read_status(target, "mixed") == 200
