"""The methods of both clients. They are coroutines, which suspend only if the transport does."""

import dataclasses
import ssl
import time
import uuid
import warnings
from abc import ABC, abstractmethod
from collections.abc import AsyncIterable, AsyncIterator, Iterable, Mapping, Sequence
from typing import Any, ClassVar, Literal, TypeVar
from urllib.parse import quote, urlencode

from driftless.backups import BackupMethods
from driftless.bulk import BulkSender
from driftless.errors import DriftlessError, IncompleteChangeError, RequestError, UnavailableError
from driftless.gateway import Gateway, Request
from driftless.json_codec import encode_json
from driftless.models import (
    Condition,
    Default,
    Deletion,
    Document,
    FieldDeclaration,
    FieldType,
    Filter,
    Group,
    JsonObject,
    ListedPassage,
    Metadata,
    Passage,
    Phrases,
    Scope,
    SearchAnswer,
    StoredPassage,
    Version,
    WallRemoval,
)
from driftless.searches import (
    SEARCH_GRACE_PERIOD_S,
    SearchListMethods,
    complete_fields,
    convert_highlights,
    convert_result,
)
from driftless.transport import Transport, continue_change
from driftless.walls import WallMethods

SELECTION_TIMEOUT_S = 120.0
DOCUMENT_TIMEOUT_S = 120.0
CHANGE_TIMEOUT_S = 600.0
POLL_INTERVAL_S = 0.5
MAX_PAGE_SIZE = 1000
MAX_GROUP_PAGE_SIZE = 100_000
MAX_DOCUMENT_READ_COUNT = 5

Model = TypeVar("Model", FieldDeclaration, Group, ListedPassage, StoredPassage)


def convert_reply(model: type[Model], reply: JsonObject) -> Model:
    """Ignores the fields that a newer server adds."""
    reply = convert_highlights(reply)
    return model(
        **{field.name: reply[field.name] for field in dataclasses.fields(model) if field.name in reply}
    )


def make_passage_path(passage_id: str) -> str:
    """The ID is a query parameter, because a proxy may normalize a path such as a/../b."""
    return "/v1/passage?id=" + quote(passage_id, safe="")


def make_schema_path(field: str) -> str:
    return "/v1/schema/" + quote(field, safe="")


def encode_text_conditions(
    contains: Phrases, excludes: Phrases, match: str | None, scope: Scope | None
) -> JsonObject:
    """Returns the request fields of the text conditions."""
    fields: JsonObject = {
        name: [phrases] if isinstance(phrases, str) else list(phrases)
        for name, phrases in (("contains", contains), ("excludes", excludes))
        if phrases or isinstance(phrases, str)
    }
    return fields | {name: value for name, value in (("match", match), ("scope", scope)) if value is not None}


def encode_conditions(conditions: Mapping[str, Condition | None]) -> dict[str, str]:
    """Takes and returns values by header name."""
    for name, tag in conditions.items():
        if tag is None or tag == "":
            raise ValueError(
                f'{name.lower().replace("-", "_")} is {tag!r}, expected an etag, a version or "*": an API key '
                "with a wall gets no versions, so pass get_passage(id).etag, or omit the argument"
            )
    return {name: str(tag) for name, tag in conditions.items() if tag is not Default.UNCONDITIONAL}


def validate_header(parameter_name: str, value: str) -> str:
    """Returns value without surrounding white space. An error omits value, which may be a secret."""
    value = value.strip()
    if any(character < " " and character != "\t" for character in value):
        raise ValueError(f"{parameter_name} must not contain a line break or another control character")
    return value


class Operations(BackupMethods, SearchListMethods, WallMethods, ABC):
    """A subclass supplies the I/O. Client documents the parameters."""

    # The stack level, in _send_change, of the code that has called the client.
    _caller_stack_level: ClassVar[int] = 3
    _has_event_loop: ClassVar[bool] = True

    def __init__(
        self,
        urls: str | Sequence[str] = "http://127.0.0.1:7700",
        *,
        api_key: str | None = None,
        ssl_context: ssl.SSLContext | None = None,
        retry_timeout_s: float = 30.0,
        date_order: str | None = None,
        wall_removal: WallRemoval = "refuse",
    ) -> None:
        headers = (
            {} if api_key is None else {"Authorization": f"Bearer {validate_header('api_key', api_key)}"}
        )
        headers |= {} if date_order is None else {"Date-Order": validate_header("date_order", date_order)}
        headers |= {} if wall_removal == "refuse" else {"Wall-Removal": wall_removal}
        urls = [urls] if isinstance(urls, str) else urls
        gateways = [self._create_gateway(url, ssl_context, headers) for url in urls]
        if not gateways:
            raise ValueError("urls must name at least one gateway")
        self._transport = Transport(gateways, retry_timeout_s, self._sleep, self._has_event_loop)

    @abstractmethod
    def _create_gateway(
        self, url: str, ssl_context: ssl.SSLContext | None, headers: dict[str, str]
    ) -> Gateway: ...

    @abstractmethod
    async def _sleep(self, duration_s: float) -> None: ...

    async def close(self) -> None:
        """Closes the idle connections. A later request opens a new one."""
        await self._transport.close()

    async def search(
        self,
        query: str,
        *,
        k: int = 10,
        filter: Filter | None = None,
        contains: Phrases = (),
        excludes: Phrases = (),
        match: str | None = None,
        scope: Scope | None = None,
        collapse: bool | str = False,
        hits_per_group: int | None = None,
        min_score: float | None = None,
        fields: Sequence[str] | None = None,
        highlight: bool = False,
        rerank: bool = False,
        cursor: str | None = None,
        priority: Literal["interactive", "batch"] | None = None,
        timeout_ms: int = 1000,
    ) -> SearchAnswer:
        """Returns the exact top k over all shards.

        Only passages that match filter, and have every phrase of contains and none of excludes, are searched.
        match adds terms and connectors, such as "indemnif! /5 negligence". With scope="document", these three
        are decided on whole documents.
        collapse=True gives one hit per text, and a field name one hit per value of that metadata field.
        With hits_per_group, each of the k best values has that many. Hits below min_score are left out.
        fields names the members to read beside id, distance, score and version. Others are empty or None.
        With highlight, each hit has the ranges of its matched words.
        With rerank, returns the k hits of the exact top max(k, 50) with the highest rerank_score.
        With priority="batch", the search yields to interactive ones.

        Raises PartialAnswerError, which carries the hits of the other shards, if any shard was left out.
        """
        options: JsonObject = {
            "filter": filter,
            "collapse": collapse or None,
            "highlight": highlight or None,
            "rerank": rerank or None,
            "cursor": cursor,
        }
        text_conditions = encode_text_conditions(contains, excludes, match, scope)
        # Text conditions can cost the nodes seconds.
        may_hedge = priority != "batch" and not text_conditions
        body = {"query": query, "k": k, "timeout_ms": timeout_ms} | text_conditions
        options |= {"hits_per_group": hits_per_group, "min_score": min_score, "priority": priority}
        options["fields"] = complete_fields(fields)
        body |= {name: value for name, value in options.items() if value is not None}
        timeout_s = max(timeout_ms, 0) / 1000 + SEARCH_GRACE_PERIOD_S
        reply = await self._transport.send_request(
            Request("POST", "/v1/search", encode_json(body), timeout_s=timeout_s, may_hedge=may_hedge)
        )
        result = convert_result(reply)
        if isinstance(result, DriftlessError):
            raise result
        return result

    async def get_passage(self, passage_id: str) -> StoredPassage | None:
        """Returns None if the passage does not exist."""
        try:
            return convert_reply(
                StoredPassage,
                (await self._transport.send_request(Request("GET", make_passage_path(passage_id)))),
            )
        except RequestError as error:
            if error.status == 404 and error.resource == "passage":  # An unknown path is an error.
                return None
            raise

    async def put_passage(
        self,
        passage_id: str,
        text: str,
        metadata: Metadata | None = None,
        *,
        idempotency_key: str | None = None,
        if_match: Condition = Default.UNCONDITIONAL,
        if_none_match: Condition = Default.UNCONDITIONAL,
    ) -> Version:
        """Inserts or replaces a passage. Returns its version once it is durable.

        if_match and if_none_match take an etag, a version or "*". If one fails, RequestError has status 412.
        None raises ValueError, because it is the version that an API key with a wall gets.
        """
        body = encode_json({"text": text, "metadata": dict(metadata or {})})
        conditions = {"If-Match": if_match, "If-None-Match": if_none_match}
        return await self._send_write("PUT", passage_id, body, idempotency_key, conditions)

    async def delete_passage(
        self,
        passage_id: str,
        *,
        idempotency_key: str | None = None,
        if_match: Condition = Default.UNCONDITIONAL,
    ) -> Version:
        """Returns the version of the deletion once it is durable, also if the passage did not exist."""
        return await self._send_write("DELETE", passage_id, None, idempotency_key, {"If-Match": if_match})

    async def write_passages(
        self, writes: Iterable[Passage | Deletion] | AsyncIterable[Passage | Deletion]
    ) -> int:
        """Applies any number of writes, in order for each ID, and returns their count.

        Raises BulkError unless all were acknowledged. Invalid writes do not stop the valid ones.
        """
        return await BulkSender(self._transport, "/v1/bulk").send_writes(writes)

    async def write_documents(
        self, writes: Iterable[Document | Deletion] | AsyncIterable[Document | Deletion]
    ) -> int:
        """Like write_passages, for whole documents. Each replaces, or deletes, all its earlier passages.

        An amendment keeps the stored metadata fields that it does not name.
        """
        return await BulkSender(self._transport, "/v1/documents", DOCUMENT_TIMEOUT_S).send_writes(writes)

    async def get_document(
        self, document_id: str, *, start: int = 0, limit: int | None = None
    ) -> list[ListedPassage] | None:
        """Returns the passages from ID#start on, in their order, or None if the document does not exist.

        They belong to one version: the read starts again if the document changes between two pages.
        """
        for _ in range(MAX_DOCUMENT_READ_COUNT):
            try:
                passages = await self._read_unchanged_document(document_id, start, limit)
            except RequestError as error:
                if error.status == 404 and error.resource == "document":
                    return None
                raise
            if passages is not None:
                return passages
        raise UnavailableError(
            f"the document {document_id!r} changed during each of {MAX_DOCUMENT_READ_COUNT} reads"
        )

    async def _read_unchanged_document(
        self, document_id: str, start: int, limit: int | None
    ) -> list[ListedPassage] | None:
        """Returns None if the digests of two pages differ."""
        passages: list[ListedPassage] = []
        digests: set[str | None] = set()
        while True:
            page_size = MAX_PAGE_SIZE if limit is None else min(limit - len(passages), MAX_PAGE_SIZE)
            query = urlencode({"id": document_id, "start": start, "limit": page_size})
            page = await self._transport.send_request(Request("GET", f"/v1/document?{query}"))
            digests.add(page.get("digest"))
            if len(digests) > 1:
                return None
            passages += (convert_reply(ListedPassage, passage) for passage in page["passages"])
            if page["next_start"] is None or len(passages) == limit:
                return passages
            start = page["next_start"]

    async def count_passages(
        self,
        filter: Filter | None = None,
        *,
        contains: Phrases = (),
        excludes: Phrases = (),
        match: str | None = None,
        scope: Scope | None = None,
        distinct: str | None = None,
    ) -> int:
        """Counts the passages that satisfy filter and the text conditions, which are those of search.

        With distinct, counts the different values that they have in that metadata field instead.
        """
        body = {"filter": filter, "distinct": distinct} | encode_text_conditions(
            contains, excludes, match, scope
        )
        return int((await self._send_selection("/v1/count", body))["count"])

    async def count_groups(
        self,
        group_by: str,
        filter: Filter | None = None,
        *,
        contains: Phrases = (),
        excludes: Phrases = (),
        match: str | None = None,
        scope: Scope | None = None,
        distinct: str | None = None,
    ) -> list[Group]:
        """Like count_passages, but for each value of the metadata field group_by. The largest group is first."""
        body: JsonObject = {
            "filter": filter,
            "group_by": group_by,
            "distinct": distinct,
            "limit": MAX_GROUP_PAGE_SIZE,
        }
        body |= encode_text_conditions(contains, excludes, match, scope)
        pages = self._read_pages("/v1/count", body)
        groups = [convert_reply(Group, group) async for page in pages for group in page["groups"]]
        return sorted(groups, key=lambda group: -group.count)

    async def list_passages(
        self,
        filter: Filter | None = None,
        *,
        contains: Phrases = (),
        excludes: Phrases = (),
        match: str | None = None,
        scope: Scope | None = None,
        sort: str | None = None,
        descending: bool = False,
        highlight: bool = False,
        page_size: int = 1000,
    ) -> AsyncIterator[ListedPassage]:
        """Yields every match, ordered by the declared field sort, if it is given, and then by ID.

        The caller may edit or delete passages meanwhile, but should not change the field sort.
        """
        if descending and sort is None:
            raise ValueError("descending=True needs sort, the name of a declared field")
        body: JsonObject = {"filter": filter, "limit": page_size, "highlight": highlight or None}
        body |= encode_text_conditions(contains, excludes, match, scope)
        if sort is not None:
            body["sort"] = {"field": sort, "direction": "desc" if descending else "asc"}
        async for page in self._read_pages("/v1/list", body):
            for passage in page["passages"]:
                yield convert_reply(ListedPassage, passage)

    async def delete_passages(
        self,
        filter: Filter,
        *,
        dry_run: bool = False,
        confirm: bool = False,
        idempotency_key: str | None = None,
    ) -> int:
        """Deletes every match of a non-empty filter. Returns how many all attempts deleted.

        With dry_run, returns the number of matches and changes nothing. Without confirm, a filter that is
        a likely mistake raises RequestError: one that names an unknown field, has only negative conditions,
        misses another spelling of a value, or has a bound that may be a date or an amount. A dry run issues a
        warning instead.
        """
        body = {"filter": filter, "dry_run": dry_run, "confirm": confirm}
        return int((await self._send_change("/v1/delete", body, idempotency_key))["deleted_count"])

    async def update_passages(
        self,
        filter: Filter,
        *,
        set: Metadata | None = None,
        remove: Sequence[str] = (),
        dry_run: bool = False,
        confirm: bool = False,
        idempotency_key: str | None = None,
    ) -> int:
        """Sets and removes metadata fields of every match. Returns how many all attempts matched.

        dry_run and confirm are as for delete_passages.
        """
        body = {
            "filter": filter,
            "set": dict(set or {}),
            "remove": remove,
            "dry_run": dry_run,
            "confirm": confirm,
        }
        return int((await self._send_change("/v1/update", body, idempotency_key))["updated_count"])

    async def erase_deleted_passages(self, *, timeout_s: float = 3600.0) -> None:
        """Returns when no file of any node holds what was deleted or replaced before the call.

        After timeout_s, raises a TimeoutError that names the awaited replicas. The erasure continues.
        """
        deadline = time.monotonic() + timeout_s
        erasure = await self._transport.send_request(Request("POST", "/v1/erasures", is_unkeyed_change=True))
        while not erasure["done"]:
            if time.monotonic() >= deadline:
                raise TimeoutError(
                    f"after timeout_s={timeout_s}, the erasure waits for {erasure['waiting_for']}"
                )
            (await self._transport.sleep(POLL_INTERVAL_S))
            with continue_change():
                erasure = await self._transport.send_request(Request("GET", f"/v1/erasures/{erasure['id']}"))

    async def declare_field(
        self, field: str, type: FieldType, format: str | None = None, *, required: bool = False
    ) -> None:
        """Returns when every shard has the declaration. Raises RequestError if a stored passage does not fit."""
        body = encode_json({"type": type, "format": format, "required": required})
        await self._change_schema("PUT", field, body)

    async def remove_declaration(self, field: str) -> None:
        """The field keeps its values."""
        await self._change_schema("DELETE", field)

    async def get_schema(self) -> list[FieldDeclaration]:
        """Returns the declared fields, ordered by name."""
        reply = await self._transport.send_request(Request("GET", "/v1/schema"))
        return [convert_reply(FieldDeclaration, declaration) for declaration in reply["fields"]]

    async def get_cluster_state(self) -> dict[str, Any]:
        """Returns the reply of GET /v1/cluster."""
        return await self._transport.send_request(Request("GET", "/v1/cluster"))

    async def finalize_upgrade(self) -> int:
        """Ends a rolling upgrade, which prevents a rollback. Returns the cluster version. Needs an admin key."""
        reply = await self._transport.send_request(
            Request("POST", "/v1/cluster/finalize-upgrade", is_unkeyed_change=True)
        )
        return int(reply["cluster_version"])

    async def split_shards(self, shard_count: int, *, timeout_s: float = 86400.0) -> None:
        """Splits shards until there are shard_count, and waits for that. Needs an admin key.

        After timeout_s, raises a TimeoutError that says what the splits wait for. They continue.
        """
        deadline = time.monotonic() + timeout_s
        body = encode_json({"shard_count": shard_count})
        await self._transport.send_request(Request("POST", "/v1/shards/split", body, is_unkeyed_change=True))
        with continue_change():
            # The state lacks the field while no controller answers.
            while (
                split := (state := await self.get_cluster_state()).get("split", "a controller")
            ) is not None:
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"after timeout_s={timeout_s}, the splits wait for {split}")
                await self._transport.sleep(POLL_INTERVAL_S)
        if len(state["shards"]) < shard_count:
            raise DriftlessError(f"the splits have stopped at {len(state['shards'])} of {shard_count} shards")

    async def _change_schema(self, method: str, field: str, body: bytes | None = None) -> None:
        await self._transport.send_request(
            Request(
                method,
                make_schema_path(field),
                body,
                str(uuid.uuid4()),
                CHANGE_TIMEOUT_S,
                subject="schema",
            )
        )

    async def _send_selection(self, path: str, body: JsonObject) -> JsonObject:
        return await self._transport.send_request(
            Request("POST", path, encode_json(body), timeout_s=SELECTION_TIMEOUT_S)
        )

    async def _read_pages(self, path: str, body: JsonObject) -> AsyncIterator[JsonObject]:
        while True:
            page = await self._send_selection(path, body)
            yield page
            if page["next_cursor"] is None:
                return
            body = body | {"cursor": page["next_cursor"]}

    async def _send_change(self, path: str, body: JsonObject, idempotency_key: str | None) -> JsonObject:
        """Sends a request that changes the matches of a filter. A dry run has no outcome that could be unknown."""
        may_be_repeated = bool(idempotency_key) and not body["dry_run"]
        idempotency_key = None if body["dry_run"] else idempotency_key or str(uuid.uuid4())
        timeout_s = SELECTION_TIMEOUT_S if body["dry_run"] else CHANGE_TIMEOUT_S
        try:
            reply = await self._transport.send_request(
                Request("POST", path, encode_json(body), idempotency_key, timeout_s),
                may_be_repeated=may_be_repeated,
            )
        except RequestError as error:
            if may_be_repeated and error.status == 409:
                raise IncompleteChangeError(str(error)) from None
            raise
        if reply.get("refusal"):
            warnings.warn(f"this would be refused: {reply['refusal']}", stacklevel=self._caller_stack_level)
        return reply

    async def _send_write(
        self,
        method: str,
        passage_id: str,
        body: bytes | None,
        idempotency_key: str | None,
        conditions: dict[str, Condition],
    ) -> Version:
        request = Request(
            method,
            make_passage_path(passage_id),
            body,
            idempotency_key or str(uuid.uuid4()),
            headers=encode_conditions(conditions),
            ids=[passage_id],
        )
        version: Version = (
            await self._transport.send_request(request, may_be_repeated=bool(idempotency_key))
        )["version"]
        return version
