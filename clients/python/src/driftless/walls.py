"""The client's methods for named walls."""

import uuid
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from urllib.parse import quote

from driftless.errors import RequestError
from driftless.gateway import Request
from driftless.json_codec import encode_json
from driftless.models import Filter, JsonObject
from driftless.transport import Transport

CHANGE_TIMEOUT_S = 600.0


@dataclass(frozen=True)
class Wall:
    """Has either allow_only or deny. A principal is "key:NAME", "user:SUBJECT" or "group:NAME"."""

    name: str
    filter: Filter
    allow_only: Sequence[str] | None = None
    deny: Sequence[str] | None = None


def make_wall_path(name: str) -> str:
    return "/v1/walls/" + quote(name, safe="")


def encode_wall(wall: Wall) -> bytes:
    return encode_json(vars(wall))


def convert_wall(reply: JsonObject) -> Wall:
    return Wall(reply["name"], reply["filter"], reply.get("allow_only"), reply.get("deny"))


class WallMethods:
    """Each needs an admin. A change returns once it binds every later request."""

    _transport: Transport

    async def put_wall(self, wall: Wall) -> None:
        """Creates the wall, or replaces the one of its name."""
        (await self._change_walls("PUT", make_wall_path(wall.name), encode_wall(wall)))

    async def put_walls(self, walls: Iterable[Wall]) -> None:
        """The same for many walls. If one is invalid, none is stored."""
        (await self._change_walls("POST", "/v1/walls", b"\n".join(map(encode_wall, walls))))

    async def delete_wall(self, name: str) -> None:
        """Raises RequestError if no wall has ever had that name."""
        (await self._change_walls("DELETE", make_wall_path(name)))

    async def get_wall(self, name: str) -> Wall | None:
        try:
            return convert_wall(await self._transport.send_request(Request("GET", make_wall_path(name))))
        except RequestError as error:
            if error.status == 404:
                return None
            raise

    async def list_walls(self) -> list[Wall]:
        """Returns all walls, ordered by name."""
        return list(
            map(convert_wall, (await self._transport.send_request(Request("GET", "/v1/walls")))["walls"])
        )

    async def _change_walls(self, method: str, path: str, body: bytes | None = None) -> None:
        await self._transport.send_request(
            Request(method, path, body, str(uuid.uuid4()), CHANGE_TIMEOUT_S, subject="walls")
        )
