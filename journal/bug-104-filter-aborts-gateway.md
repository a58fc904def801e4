# Bug 104: a delete with the filter on `Document` aborted the gateway

## Found by

An independent tester (a model).

## How it showed

An update or delete with `{"Document": "lease-7"}` ended the gateway if `lease-7#0` had no metadata. A client's retries then ended every other gateway.

## Cause

The check for other spellings parsed the empty metadata as JSON, and nothing caught the exception. With metadata, it named no spelling, because the field `document` comes from the ID.

## Fix

The check uses `parse_metadata`, and adds the document's ID. An exception in a request's handler, in its work on a worker or in one of its concurrent tasks now gives a 500, and is logged.

Catching every exception in the event loops was rejected. The loops also run the search coordinator, replication and the key lease, and a state machine that an exception has left half changed could answer wrongly.
A restart is the safe outcome there. For the same reason, the RPC handlers of nodes, and a gateway's tasks that send a write to its shard, still end their process if they throw.

The other uses of `parse_json(...).value()` parse text that the same process has just written or validated. The one in a key's wall is bug 105.

`Result` is `[[nodiscard]]`, through a declaration of `tl::expected` ahead of its header. GCC 12 does not warn about a discarded `co_await`, so clang-tidy enforces it.

## Cost

Work on a worker allocates one more shared state.

## Tests

`test_other_spelling_of_the_field_document_is_named`, `HandlerExceptionTest` and `answers_an_exception_with_500_and_goes_on`.
