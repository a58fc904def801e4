"""The commands of docs/walkthrough.md run as written, on PDF and Word files."""

import os
import re
import subprocess

from support.binary import BINARY, REPOSITORY, run_driftless
from support.pdf import write_pdf
from support.ports import PortRange


def make_clauses(party):
    subjects = ["rent", "audit", "notice", "warranty", "insurance", "royalty", "delivery", "escrow"]
    clauses = [
        [
            f"{number}. {party} shall review the {subjects[number % 8]} terms of schedule {number} with the",
            f"other party within {number + 9} days, and shall keep a record of the {subjects[number % 7]} costs.",
        ]
        for number in range(1, 20)
    ]
    return [
        *clauses,
        ["20. No party may assign this agreement after a change of", "control without consent."],
    ]


def write_room(directory):
    for name in ("acme/supply.pdf", "globex/lease.pdf"):
        (directory / name).parent.mkdir(parents=True)
        lines = [
            (72, 750 - 35 * index - 14 * line_index, line)
            for index, clause in enumerate(make_clauses(name.split("/")[0]))
            for line_index, line in enumerate(clause)
        ]
        write_pdf(directory / name, [lines])
    markdown = "\n\n".join(map(" ".join, make_clauses("Licensee")))
    subprocess.run(["pandoc", "-o", directory / "acme/license.docx"], input=markdown, text=True, check=True)


def test_walkthrough_runs_without_a_conversion_step(tmp_path):
    write_room(tmp_path / "room")
    blocks = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/walkthrough.md").read_text(), re.DOTALL)
    environment = os.environ | {"PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    ports = PortRange()
    script = "".join(blocks).replace(":7700", f":{ports.base_port}")
    script = script.replace("cluster up", f"cluster up --base-port {ports.base_port}")
    try:
        result = subprocess.run(
            ["bash", "-ec", script],
            cwd=tmp_path,
            env=environment,
            capture_output=True,
            text=True,
            check=False,
        )
    finally:
        run_driftless("cluster", "down", "--directory", tmp_path / "cluster", check=False)
        ports.release()
    assert result.returncode == 0 and "warning" not in result.stderr, result.stderr
    lines = result.stdout.splitlines()
    assert lines.count("2\tacme") == 2 and lines.count("1\tglobex") == 1
    for name in ("acme/supply.pdf", "acme/license.docx", "globex/lease.pdf"):
        assert f"1\troom/{name}" in lines
    assert "1 documents unchanged, 0 deleted" in lines
