"""A TypeScript client that is generated from /openapi.json compiles in strict mode, and writes and searches."""

import shutil
import subprocess
from pathlib import Path

from support.binary import REPOSITORY
from support.proxy import TcpProxy

PROJECT_DIRECTORY = REPOSITORY / "clients/typescript"


def test_generated_client_runs_without_edits(start_cluster, tmp_path):
    def run_command(*arguments):
        result = subprocess.run(arguments, cwd=tmp_path, capture_output=True, text=True, timeout=300)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    modules_directory = PROJECT_DIRECTORY / "node_modules"
    assert modules_directory.is_dir(), "run scripts/install-dependencies.sh test"
    (tmp_path / "node_modules").symlink_to(modules_directory)
    for name in ("package.json", "tsconfig.json", "example.ts"):
        shutil.copy(PROJECT_DIRECTORY / name, tmp_path)
    shutil.copy(Path(__file__).with_name("generated_client.ts"), tmp_path)
    cluster = start_cluster(shards=2, replicas=1, nodes=1, gateways=1, controllers=1)
    (tmp_path / "openapi.json").write_bytes(cluster.client.send_request("GET", "/openapi.json").body)

    run_command("npm", "--no-update-notifier", "run", "build")
    with TcpProxy(cluster.urls[0].removeprefix("http://")) as proxy:
        chunks = []
        proxy.on_request = chunks.append
        output = run_command("node", "dist/example.js", f"http://{proxy.address}")
    assert output == "a Either party may terminate on notice.\n"
    assert b"".join(chunks).lower().count(b"idempotency-key: ") == 2
    run_command("node", "dist/generated_client.js", cluster.urls[0])
