"""The client's methods for backup repositories."""

import json
import os
import secrets
from dataclasses import dataclass, fields
from pathlib import Path

from driftless.gateway import Request
from driftless.json_codec import encode_json
from driftless.models import Filter, JsonObject
from driftless.transport import Transport, continue_change

STEP_TIMEOUT_S = 120.0
MARKER_NAME = "driftless-repository.json"
S3_VARIABLES = {
    "endpoint": ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"),
    "region": ("AWS_REGION", "AWS_DEFAULT_REGION"),
    "access_key_id": ("AWS_ACCESS_KEY_ID",),
    "secret_access_key": ("AWS_SECRET_ACCESS_KEY",),
    "session_token": ("AWS_SESSION_TOKEN",),
}

# A directory, an s3:// URL, or the field `repository` of the API.
Repository = str | os.PathLike[str] | dict[str, str]


@dataclass(frozen=True)
class Backup:
    """state is "complete", "unfinished", "aborted" or "damaged". Only a complete backup has the other fields."""

    backup: str
    state: str
    start_time: str | None = None
    space: str | None = None
    passage_count: int | None = None
    size_bytes: int | None = None
    uploaded_bytes: int | None = None


@dataclass(frozen=True)
class RestoreResult:
    """Counts the backup's passages that match the filter. The last three are missing and were not restored."""

    matched: int
    restored: int
    changed: int
    withheld: int
    refused: int


def initialize_directory(directory: Path) -> None:
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    names = set(os.listdir(directory)) - {"lost+found"}
    if MARKER_NAME in names:
        return
    if any(not name.startswith(MARKER_NAME) for name in names):
        raise ValueError(f"{directory} is neither empty nor a backup repository")
    temporary_path = directory / f"{MARKER_NAME}.tmp-{secrets.token_hex(4)}"
    temporary_path.touch(mode=0o600)
    try:
        with temporary_path.open("w") as file:
            json.dump({"format_version": 1, "token": secrets.token_hex(16)}, file)
            file.flush()
            os.fsync(file.fileno())
        os.link(temporary_path, directory / MARKER_NAME)
    except FileExistsError:  # Another process was first.
        pass
    finally:
        temporary_path.unlink()


def resolve_repository(repository: Repository, *, may_create: bool = False) -> dict[str, str]:
    """Adds the AWS_* variables to an S3 URL, and the token to a directory."""
    if isinstance(repository, dict):
        return repository
    url = os.fspath(repository)
    if url.startswith("s3://"):
        location = {
            field: next(filter(None, map(os.environ.get, names)), "") for field, names in S3_VARIABLES.items()
        }
        bundle_path = os.environ.get("AWS_CA_BUNDLE")
        return location | {"url": url, "ca_bundle": Path(bundle_path).read_text() if bundle_path else ""}
    if not url or "://" in url:
        raise ValueError("repository is invalid: expected a directory or s3://BUCKET/PREFIX")
    directory = Path(url).absolute()
    if may_create:
        initialize_directory(directory)
    return {"url": str(directory), "token": json.loads((directory / MARKER_NAME).read_text())["token"]}


def convert_backup(reply: JsonObject) -> Backup:
    return Backup(**{field.name: reply[field.name] for field in fields(Backup) if field.name in reply})


class BackupMethods:
    """Each needs an admin key."""

    _transport: Transport

    async def create_backup(self, repository: Repository, *, full: bool = False) -> Backup:
        """Returns when the nodes have added a backup. With full, it reuses nothing of earlier ones."""
        *_, reply = await self._send_steps(
            "create", resolve_repository(repository, may_create=True), {"full": full}
        )
        return convert_backup(reply)

    async def list_backups(self, repository: Repository) -> list[Backup]:
        """Returns the backups, oldest first."""
        (reply,) = await self._send_steps("list", resolve_repository(repository), {})
        return list(map(convert_backup, reply["backups"]))

    async def verify_backup(self, repository: Repository, backup: str | None = None) -> int:
        """Returns the passage count of that backup or the latest. Raises RequestError if it is damaged."""
        replies = await self._send_steps("verify", resolve_repository(repository), {"backup": backup})
        return sum(reply["matched"] for reply in replies)

    async def prune_backups(
        self, repository: Repository, *, keep_last: int | None = None, keep_days: int | None = None
    ) -> list[str]:
        """Removes the backups that neither argument keeps, except the latest, and returns their IDs."""
        replies = await self._send_steps(
            "prune", resolve_repository(repository), {"keep_last": keep_last, "keep_days": keep_days}
        )
        return [backup for reply in replies for backup in reply["removed"]]

    async def restore_missing_passages(
        self,
        repository: Repository,
        filter: Filter | None = None,
        *,
        backup: str | None = None,
        allow_wall_removal: bool = False,
    ) -> RestoreResult:
        """Adds the matching passages of that backup or the latest that the cluster lacks."""
        body = {
            "only_missing": True,
            "filter": filter,
            "backup": backup,
            "allow_wall_removal": allow_wall_removal,
        }
        replies = await self._send_steps("restore", resolve_repository(repository), body)
        return RestoreResult(
            *(sum(reply[field.name] for reply in replies) for field in fields(RestoreResult))
        )

    async def _send_steps(self, action: str, location: dict[str, str], body: JsonObject) -> list[JsonObject]:
        """Continues from each reply until one is finished, and returns them all."""
        replies: list[JsonObject] = []
        has_started = False
        while True:
            request = Request(
                "POST",
                f"/v1/backups/{action}",
                encode_json(body | {"repository": location}),
                timeout_s=STEP_TIMEOUT_S,
                is_unkeyed_change=action not in ("list", "verify"),
            )
            with continue_change(has_started):
                reply = await self._transport.send_request(request)
            has_started |= action == "create" or bool(reply.get("restored") or reply.get("removed"))
            replies.append(reply)
            if reply.get("finished", True):
                return replies
            body = body | {name: reply[name] for name in ("backup", "cursor") if name in reply}
