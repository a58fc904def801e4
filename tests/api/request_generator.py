"""Generates valid and mutated requests from the OpenAPI document."""

import copy
import gzip
import json
import random
from dataclasses import dataclass, field
from urllib.parse import quote

FIELDS = ["matter", "client", "amount", "signed", "document", "Document", "document_source", "é", "", "a.b"]
IDS = ["lease", "lease#0", "lease#1", "lease#131071", "lease#131072", "#0", "nda", "mail.eml/a#0", "a b?%/.."]
PHRASES = [
    "rent",
    "rent is due",
    "rent /3 due",
    "(pay! OR rent) AND NOT due",
    "租金",
    "10.2 %",
    "Page 3 of 12",
]
VALUES = ["acme", "ACME", "007", "12.50", "2021-03-04", "03/04/2021", "2021", "2021-03", "true", "lease"]
PRINCIPALS = ["key:ann", "key:bob", "user:ann", "group:deal-team", "group:"]
# By the name of a property or a parameter. No name is that of a node or of the test's admin key.
STRINGS = {
    "id": IDS,
    "ids": IDS,
    "name": ["bob", "carol", "wall-1", "wall-2"],
    "deny": PRINCIPALS,
    "allow_only": PRINCIPALS,
    "format": ["dmy", "mdy", "ymd", "dmy:1950"],
    "Date-Order": ["dmy", "mdy", "keep", "signed=dmy:1950,keep", "document=ymd"],
    "Idempotency-Key": [f"key-{index}" for index in range(20)],
    "If-Match": ["*", '"1"', '"content-1"', 'W/"2", 3'],
    "If-None-Match": ["*", '"1"', f'"content-1-{"0" * 32}"'],
}
STRINGS |= dict.fromkeys(["query", "text", "passages", "contains", "excludes", "match"], PHRASES)
STRINGS |= dict.fromkeys(["field", "group_by", "distinct", "collapse", "sort", "remove"], FIELDS)

UNUSUAL_STRINGS = [
    *["", " ", "\0", "\n", "\ud800", "\u2063", "\ufeff", "\ufdfa" * 300, "e" + "\u0301" * 300, "\U0010ffff"],
    *[
        "{}",
        "[]",
        '"',
        "\\",
        "%",
        "%zz",
        "{0}",
        "%s%n",
        "@",
        "@+",
        "-",
        "-1",
        "1e999",
        "NaN",
        "0x10",
        "9" * 400,
    ],
    *["(" * 300, "NOT " * 300, "a /0 b", "a /256 b", "*", "0000-00-00", "9999-12-31T23:59:60+24:00"],
    *["x" * 512, "x" * 513, "a " * 9000, "18446744073709551615", "18446744073709551616"],
]
UNUSUAL_NUMBERS = [
    0,
    -1,
    0.5,
    -0.0,
    2**31,
    2**32,
    2**53 + 1,
    2**63,
    2**64 - 1,
    2**64,
    -(2**63),
    1e308,
    5e-324,
]
UNUSUAL_VALUES = [None, True, False, [], {}, [[]], [None], [{}], {"": None}, [1, "a"], list(range(10_001))]
UNUSUAL_BYTES = [b"\xff", b"\0", b"\xef\xbb\xbf", b"\r\n", b"[" * 2000, b",", b'"', b"1e99999", b"\x1f\x8b"]
HEADERS = [
    *["Cancel-Request", "Content-Encoding", "Date-Order", "Idempotency-Key", "If-Match", "Wall-Removal"],
    *["Driftless-Cluster-Id", "Driftless-Incomplete-Documents", "Driftless-Restore-Attempt"],
]
MAX_DEPTH = 5


@dataclass
class Request:
    operation_id: str
    method: str
    target: str
    headers: dict[str, bytes] = field(default_factory=dict)
    body: bytes | None = None


def encode_text(text: str) -> bytes:
    return text.encode(errors="surrogatepass")


class RequestGenerator:
    """pinned_members replace the members of those names in every JSON body, which then has no byte mutated."""

    def __init__(self, document: dict, seed: int, pinned_members: dict):
        self._document = document
        self._random = random.Random(seed)
        self._pinned_members = pinned_members
        self._recorded_values = {}
        self.operations = {
            operation["operationId"]: (method.upper(), path, item.get("parameters", []), operation)
            for path, item in document["paths"].items()
            for method, operation in item.items()
            if method != "parameters"
        }

    def record_value(self, name: str, value) -> None:
        """Use a value of a reply, such as a cursor, for later properties and parameters of that name."""
        self._recorded_values[name] = value

    def generate_request(self, operation_id: str) -> Request:
        method, path, path_parameters, operation = self.operations[operation_id]
        request = Request(operation_id, method, path)
        query = []
        for parameter in map(self._resolve, path_parameters + operation.get("parameters", [])):
            name, location = parameter["name"], parameter["in"]
            if self._draw(0.97 if parameter.get("required") else 0.2) or location == "path":
                text = self._generate_parameter(parameter["schema"], name)
                if location == "path":
                    request.target = path.replace(f"{{{name}}}", quote(text, safe=""))
                elif location == "query":
                    query.append(f"{name}={quote(text, safe='%' if self._draw(0.1) else '')}")
                else:
                    request.headers[name] = text
        if self._draw(0.03):
            query.append(self._random.choice(["x=1", "=", "&", "%", "id", *query]))
        if self._draw(0.05):
            name = self._random.choice(HEADERS)
            request.headers[name] = self._generate_parameter({"type": "string"}, name)
        request.target += "?" + "&".join(query) if query else ""
        request.headers = {name: text.translate(None, b"\r\n") for name, text in request.headers.items()}
        if "requestBody" in operation:
            (content,) = operation["requestBody"]["content"].values()
            request.body = self._generate_body(content, operation_id)
        elif self._draw(0.03):
            request.body = self._mutate_bytes(b"{}")
        return request

    def _draw(self, probability: float) -> bool:
        return self._random.random() < probability

    def _resolve(self, value: dict) -> dict:
        while "$ref" in value:
            _, components, section, name = value["$ref"].split("/")
            value = self._document[components][section][name]
        return value

    def _generate_parameter(self, schema: dict, name: str) -> bytes:
        value = self._generate_value(schema, name)
        value = self._mutate_value(value) if self._draw(0.15) else value
        return encode_text(value if isinstance(value, str) else json.dumps(value))[:4000]

    def _generate_body(self, content: dict, operation_id: str) -> bytes:
        if "example" not in content:
            body = self._recorded_values.get(operation_id, b"")
            return self._mutate_bytes(body) if self._draw(0.8) else body
        value = self._generate_value(content["schema"], "")
        if self._draw(0.3):
            example = copy.deepcopy(content["example"])
            value = example | value if isinstance(value, dict) and self._draw(0.5) else example
        for _ in range(self._random.choice([0, 0, 0, 1, 1, 3])):
            value = self._mutate_value(value)
        if pinned_names := self._pinned_members.keys() & self._list_properties(content["schema"]):
            pinned = {name: self._random.choice(self._pinned_members[name]) for name in pinned_names}
            return json.dumps(value | pinned if isinstance(value, dict) else pinned).encode()
        has_lines = isinstance(value, list) and self._draw(0.7)
        body = "\n".join(map(json.dumps, value if has_lines else [value])).encode()
        body = gzip.compress(body, mtime=0) if self._draw(0.03) else body
        return self._mutate_bytes(body) if self._draw(0.1) else body

    def _list_properties(self, schema: dict) -> set[str]:
        return set(self._resolve(schema).get("properties", {}))

    def _generate_value(self, schema: dict, name: str, depth: int = 0):
        schema = self._resolve(schema)
        if name in self._recorded_values and self._draw(0.8):
            return self._recorded_values[name]
        if alternatives := schema.get("anyOf") or schema.get("oneOf"):
            shared = {key: value for key, value in schema.items() if key not in ("anyOf", "oneOf")}
            return self._generate_value(
                shared | self._resolve(self._random.choice(alternatives)), name, depth
            )
        if "const" in schema:
            return schema["const"]
        if "enum" in schema:
            return self._random.choice(schema["enum"])
        kind = schema.get("type", "object")
        match self._random.choice(kind) if isinstance(kind, list) else kind:
            case "object":
                return self._generate_object(schema, depth)
            case "array":
                count = self._random.choice([1, 1, 2, 4]) if depth < MAX_DEPTH else 0
                return [self._generate_value(schema.get("items", {}), name, depth + 1) for _ in range(count)]
            case "string":
                return self._random.choice(STRINGS.get(name, VALUES))
            case "integer":
                minimum = schema.get("minimum", 0)
                return self._random.choice(
                    [minimum, minimum + 1, minimum + 2, schema.get("maximum", minimum)]
                )
            case "number":
                return self._random.choice([0.2, 1, 7, 12.5, 2021, 20210304, -3])
            case "boolean":
                return self._draw(0.6)
        return None

    def _generate_object(self, schema: dict, depth: int) -> dict:
        properties = schema.get("properties", {})
        probability = min(0.6, 2.5 / max(1, len(properties)))
        value = {
            name: self._generate_value(member, name, depth + 1)
            for name, member in properties.items()
            if name in schema.get("required", []) or (depth < MAX_DEPTH and self._draw(probability))
        }
        if isinstance(member := schema.get("additionalProperties"), dict) and (not value or self._draw(0.2)):
            for name in self._random.sample(FIELDS[:5] * 4 + FIELDS, self._random.choice([1, 1, 2, 3])):
                value[name] = self._generate_value(member, "", depth + 1)
        return value

    def _mutate_value(self, value):
        """Return a copy with one member, element or scalar changed."""
        if isinstance(value, dict) and value and self._draw(0.9):
            name = self._random.choice(list(value))
            others = {key: member for key, member in value.items() if key != name}
            if self._draw(0.75):
                return others | {name: self._mutate_value(value[name])}
            new_name = self._random.choice([name.upper(), *FIELDS, *UNUSUAL_STRINGS[:12]])
            return others if self._draw(0.5) else others | {new_name: value[name]}
        if isinstance(value, list) and value and self._draw(0.9):
            index = self._random.randrange(len(value))
            elements = [self._mutate_value(value[index])] if self._draw(0.9) else [value[index]] * 70
            return value[:index] + elements + value[index + 1 :]
        if isinstance(value, str) and self._draw(0.7):
            index = self._random.randint(0, len(value))
            text = self._random.choice(UNUSUAL_STRINGS)
            return self._random.choice([text, value[:index], value[:index] + text + value[index:]])
        if isinstance(value, int | float) and self._draw(0.7):
            return self._random.choice(UNUSUAL_NUMBERS)
        return self._random.choice([*UNUSUAL_VALUES, [value], "1", 2**64])

    def _mutate_bytes(self, body: bytes) -> bytes:
        index = self._random.randint(0, len(body))
        end_index = index + self._random.choice([0, 0, 1, 8, len(body)])
        inserted = self._random.choice([*UNUSUAL_BYTES, b"", b"", self._random.randbytes(1)])
        return body[:index] + inserted + body[end_index:]
