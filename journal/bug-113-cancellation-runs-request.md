# Bug 113: a cancellation carried out the request

## Found by

An independent tester (a model).

## How it showed

`DELETE /v1/walls/NAME` and `DELETE /v1/schema/FIELD` with `Cancel-Request: true` deleted the wall or the declaration.

## Cause

Only the routes that write passages read the header. The others ignored it, as did the delete of a damaged passage during a migration.

## Fix

The router refuses the header with a 400, unless the route declares `is_cancellable`. A new route is therefore safe by default. During a migration, the
cancellation of a delete gets the 503 of all other writes.

## Cost

One search of the headers per request.

## Tests

`tests/api/test_keyed_outcomes.py`: `test_route_without_cancellation_refuses_the_header`.
