# An async client on the same logic, and generated clients

## One logic for two Python clients

The retries, cancellations, gateway choice, paging and bulk accounting are subtle, and must not exist twice.

| Option | Verdict |
|---|---|
| Run `Client` in a thread pool | Not built. A cancelled task would leave its request running, and concurrency is bounded by threads. |
| Generate the synchronous source from the async one | Not built. It needs a build step and commits two copies. |
| Generators that yield I/O requests, with two drivers | Not built. Both clients need wrappers, and an async input cannot be awaited. |
| Coroutines, which `Client` steps once because its sockets block | Chosen. `AsyncClient` is the logic itself, and `Client` wraps each method in one line that keeps its types. |

The attempts are an iterator class, because leaving an async generator early costs the event loop a task. An event loop adopts any async
generator that starts in its thread and closes it at its end, which would silently truncate `Client.list_passages`. So the first step runs without the hooks.

aiohttp was chosen over httpx without a measurement: Debian 12 has httpx 0.23, and aiohttp has a C parser and exposes the transport. It needed these corrections:

- It closes gracefully, so an abandoned write would still be delivered. A connector subclass sets `SO_LINGER` while a request is open. Setting it for good was
  the first try, and made servers log a reset for each idle connection.
- Its read timeout does not cover a stalled upload, so a timer aborts the connection.
- From 3.10 on it retries a `PUT` on a reused connection, which hides an unknown outcome. The connector refuses a second connection for one attempt.
- The shared tests found that aborting a closed TLS transport raises `AttributeError`, and that closing the session interrupted open requests.

The tests passed with aiohttp 3.8.4, and those of the transport also with 3.14.3.

## Generated clients

`openapi-fetch` encodes every body as JSON, so JSON Lines arrived as one string: one invalid line, and a 200. `openapi-typescript` makes a property with a `default` mandatory.

The routes now take a JSON array, which is all that the description offers. The gateway rewrites it in place to JSON Lines before it estimates the request's memory, so
the parser, limits and idempotency are the same, and no tree of a 64 MiB body is built. Defaults moved into the descriptions.

If no write is acknowledged, an array gets the highest status among its errors, and so does a body that does not start with an object. JSON Lines whose
lines all fail still get a 200 with `errors`: the manual of 0.2.0 promises that, and its `load` and Python client would stop at a batch of refused lines instead of
continuing. Extending the rule needs `errors` in the error reply, and both senders, the load generator and the test recorders must then read it.

## Time

`docs/performance.md` has the table. The worst gap that was ours was the Python bulk write: 59-84 µs a passage and 18-24 µs of processor time, beside 43-70 and 13-14 for TypeScript.
The machine's load varied, so only the processor times compare. These are three alternated runs of each step alone:

| Change | Before | After |
|---|---|---|
| Encode strings and integers without `json.dumps`, for one passage | 14.3-16.9 µs | 5.5-6.4 µs |
| Create 1,000 hits without the frozen `__init__` | 2.5-5.0 ms | 0.7-1.4 ms |
| Skip the round-trip check of short floats, for 1,000 hits | 3.3-4.8 ms | 3.4-4.3 ms, so it was dropped |

A small TypeScript request costs three times the processor time of a Python one. None of that code is ours, and it was not profiled.

## JSON Lines of which every line fails

An array gets an error status then, and JSON Lines still get a 200. Release 0.2.0 documents that status, and `load` and the Python client read `errors` to name each
line and to retry only those with a 429 or a 5xx. An error status would also depend on how a client divides its lines into requests. So only the manual changed.
