"""The Debian package, the release archive and the alert rules, used outside the checkout."""

import json
import os
import re
import shlex
import subprocess
import sys

import pytest
import support.binary
from support.binary import BINARY, REPOSITORY, run_driftless
from support.cluster import Cluster
from support.corpus import SHARED_DATA, make_queries, read_passages, write_passages
from support.embedder import Embedder
from support.oracle import Oracle

pytestmark = pytest.mark.xdist_group("packaging")

ROLES = ("controller", "gateway", "node")
CLIENT_PROGRAM = """
import json, sys, driftless
with driftless.Client(sys.argv[1:]) as client:
    print(json.dumps([[[hit.id, hit.distance] for hit in client.search(query).hits] for query in json.load(sys.stdin)]))
"""


def run_program(*command, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert result.returncode == 0, f"{command}:\n{result.stdout[-2000:]}\n{result.stderr[-2000:]}"
    return result.stdout


@pytest.fixture(scope="module")
def package_root(tmp_path_factory):
    """A directory into which dpkg has installed the package, and has run its scripts."""
    directory = tmp_path_factory.mktemp("package")
    run_program("cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", directory)
    (package_path,) = directory.glob("driftless_*.deb")
    assert "librocksdb" in run_program("dpkg-deb", "--field", package_path, "Depends")
    root = directory / "root"
    for subdirectory in ("etc", "var/lib/dpkg"):
        (root / subdirectory).mkdir(parents=True)
    # The root is empty, so the dependencies are those of this machine.
    run_program(
        *("fakeroot", "dpkg", f"--root={root}", f"--log={directory}/dpkg.log"),
        *("--force-depends", "--force-script-chrootless", "--install", package_path),
        env=os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"},
    )
    return root


def test_installed_package_runs_main_job(package_root, sample_passages, tmp_path, monkeypatch):
    monkeypatch.setattr(support.binary, "BINARY", package_root / "usr/bin/driftless")
    monkeypatch.chdir(tmp_path)
    passage_path = SHARED_DATA / "passages-cuad.jsonl.gz"
    if not passage_path.exists():
        passage_path = write_passages(tmp_path / "passages.jsonl", sample_passages)
    passages = read_passages(passage_path)
    run_driftless("model", "fit", passage_path, "--output", "fitted.model")
    oracle = Oracle(Embedder(tmp_path / "fitted.model"), passages)
    queries = make_queries(passages, 20, seed=1)
    run_program("cp", "-r", REPOSITORY / "clients/python", "client")
    run_program(
        sys.executable,
        "-m",
        "pip",
        "install",
        "--no-index",
        "--no-build-isolation",
        "--target=site",
        "./client",
    )

    with Cluster(tmp_path / "cluster", model="fitted.model", etcd_members=1, node_threads=2) as cluster:
        assert cluster.get_process("node-0")["argv"][0] == str(package_root / "usr/bin/driftless")
        cluster.run_command("load", passage_path)
        cli_answers = [
            json.loads(run_driftless("search", "--url", cluster.urls[0], "--json", "--", query).stdout)
            for query in queries
        ]
        client_output = run_program(
            sys.executable,
            "-c",
            CLIENT_PROGRAM,
            *cluster.urls,
            input=json.dumps(queries),
            env={"PYTHONPATH": "site"},
        )
        expected_answers = [oracle.check_search(cluster.client, query) for query in queries]
    expected_hits = [[[hit["id"], hit["distance"]] for hit in answer["hits"]] for answer in expected_answers]
    assert [answer["hits"] for answer in cli_answers] == [answer["hits"] for answer in expected_answers]
    assert json.loads(client_output) == expected_hits


@pytest.mark.parametrize("role", ROLES)
def test_unit_and_example_configuration_form_valid_command(package_root, role, tmp_path):
    assert "driftless:" in (package_root / "etc/passwd").read_text()
    unit = (package_root / f"usr/lib/systemd/system/driftless-{role}.service").read_text()
    example_path = package_root / f"usr/share/driftless/examples/{role}.conf"
    arguments = run_program("sh", "-c", '. "$0" && echo $DRIFTLESS_ARGUMENTS', example_path)
    command = re.search(r"^ExecStart=/usr/bin/driftless (.*)", unit, re.MULTILINE)[1].replace(
        "$DRIFTLESS_ARGUMENTS", arguments
    )
    command = re.sub(r"/etc/driftless|/var/lib/driftless", str(tmp_path), command.replace("%H", "host"))
    # All flags are accepted, and the process stops at the missing certificates, before it opens a socket.
    result = run_driftless(*shlex.split(command), check=False)
    assert result.returncode == 1 and f"{tmp_path}/tls" in result.stderr


def check_units(unit_directory, binary_path):
    for role in ROLES:
        unit_path = unit_directory / f"driftless-{role}.service"
        assert str(binary_path) in unit_path.read_text()
        assert "StartLimitIntervalSec=0" in unit_path.read_text().partition("[Service]")[0]
        run_program("systemd-analyze", "verify", unit_path)


def test_units_name_the_binary_under_any_prefix(tmp_path):
    run_program("cmake", "--install", BINARY.parent, "--prefix", "prefix", cwd=tmp_path)
    check_units(tmp_path / "prefix/lib/systemd/system", tmp_path / "prefix/bin/driftless")


def list_broken_links(manual_directory):
    pages = [*manual_directory.glob("*.md"), *manual_directory.glob("docs/**/*.md")]
    links = [
        page.parent / link for page in pages for link in re.findall(r"\]\(([^):#]+)[)#]", page.read_text())
    ]
    assert links
    return [link for link in links if not link.exists()]


def test_packaged_manual_has_no_broken_link(package_root):
    assert list_broken_links(package_root / "usr/share/doc/driftless") == []


def test_package_has_the_manual_without_the_journal(package_root):
    manual_directory = package_root / "usr/share/doc/driftless"
    assert (manual_directory / "docs/known-issues.md").exists()
    assert not (manual_directory / "journal").exists()


def test_all_parts_have_one_unreleased_version(package_root):
    version = run_driftless("--version").stdout.strip()
    assert version != "0.1.0"
    assert f"Version: {version}\n" in (package_root / "var/lib/dpkg/status").read_text()
    assert f'version = "{version}"' in (REPOSITORY / "clients/python/pyproject.toml").read_text()
    assert (
        json.loads((REPOSITORY / "src/gateway/assets/openapi.json").read_text())["info"]["version"] == version
    )


def test_release_archive_needs_only_glibc(tmp_path, monkeypatch):
    environment = os.environ | {"DRIFTLESS_BINARY": str(BINARY)}
    archive_path = run_program(REPOSITORY / "scripts/package-release.sh", tmp_path, env=environment).strip()
    run_program("tar", "--extract", "--strip-components=1", "--file", archive_path, "-C", tmp_path)
    libraries = re.findall(r"=> (\S+)", run_program("ldd", tmp_path / "bin/driftless"))
    system_libraries = {os.path.basename(path) for path in libraries if not path.startswith(str(tmp_path))}
    assert system_libraries <= {"libc.so.6", "libm.so.6", "libpthread.so.0"}
    assert (tmp_path / "share/driftless/alerts.yml").exists()
    assert (tmp_path / "share/driftless/dashboard.json").exists()
    (tmp_path / "root").mkdir()
    run_program("fakeroot", tmp_path / "install-units.sh", tmp_path / "root")
    check_units(tmp_path / "root/etc/systemd/system", tmp_path / "bin/driftless")
    assert "driftless:" in (tmp_path / "root/etc/passwd").read_text()
    assert list_broken_links(tmp_path) == []

    monkeypatch.setattr(support.binary, "BINARY", tmp_path / "bin/driftless")
    monkeypatch.setenv("PATH", "")
    with Cluster(tmp_path / "cluster", nodes=1, etcd_members=1, node_threads=2) as cluster:
        cluster.client.put_passage("a", "governing law")
        assert cluster.client.search("law")["hits"][0]["id"] == "a"


@pytest.mark.parametrize("directory_name", ["R&D", "a|b", "100%h $HOME"])
def test_archive_units_name_the_binary_in_any_directory(tmp_path, directory_name):
    run_program(
        "cmake",
        "--install",
        BINARY.parent,
        "--prefix",
        "/opt/driftless",
        env=os.environ | {"DESTDIR": str(tmp_path)},
    )
    prefix = (tmp_path / "opt/driftless").rename(tmp_path / directory_name)
    run_program("cp", REPOSITORY / "packaging/systemd/install-units.sh", prefix)
    run_program("fakeroot", prefix / "install-units.sh", tmp_path)
    check_units(tmp_path / "etc/systemd/system", str(prefix / "bin/driftless").replace("%", "%%"))
