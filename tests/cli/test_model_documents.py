"""`model fit --documents` fits on the passages that `load --documents` would store."""

import gzip

from support.binary import run_driftless
from support.client import encode_json_lines
from support.documents import make_clauses, make_document


def test_fit_on_documents_equals_the_fit_on_their_passages(tmp_path):
    contracts = [
        make_clauses(count, party) for count, party in ((40, "Supplier"), (30, "Vendor"), (500, "Seller"))
    ]
    (tmp_path / "contracts").mkdir()
    (tmp_path / "contracts/a.txt").write_bytes(
        ("\ufeff" + "\n\n".join(contracts[0]).replace("\n", "\r\n")).encode()
    )
    (tmp_path / "contracts/b.md.gz").write_bytes(gzip.compress("\n\n".join(contracts[1]).encode()))
    lines = [make_document("c", contracts[2]), {"id": "d", "delete": True}]
    (tmp_path / "contracts.jsonl").write_bytes(encode_json_lines(lines))
    passages = [{"id": "a", "text": text} for clauses in contracts for text in clauses]
    (tmp_path / "passages.jsonl").write_bytes(encode_json_lines(passages))

    run_driftless(
        "model",
        "fit",
        "--documents",
        "contracts",
        "contracts.jsonl",
        "--output",
        "actual.model",
        cwd=tmp_path,
    )
    run_driftless("model", "fit", "passages.jsonl", "--output", "expected.model", cwd=tmp_path)
    assert (tmp_path / "actual.model").read_bytes() == (tmp_path / "expected.model").read_bytes()
    for path in ("contracts", "contracts/a.txt"):
        result = run_driftless("model", "fit", path, "--output", "unused.model", cwd=tmp_path, check=False)
        assert result.returncode != 0 and "--documents" in result.stderr
