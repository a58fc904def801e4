# Bug 3.6: another spelling of a field lifted a wall

**Found by** an independent tester of the gateway (a model).

**How it showed.** A passage had `client=pending`, and an update hid it with `Client=acme`. Loading the original line again exposed it.

**Cause.** A `deny` covers every spelling of its field, so the shard took any of them for naming the field. The gateway did not even send
the condition if every put named one.

**Fix.** A put must name the stored field that holds the denied value, or keep its values under another spelling that the wall covers. Still
failing the condition would not be enough, because it merges the values of all keys. Entries of `183e2a3` keep their outcome (bug 1.4).

**Cost.** Every batch with a put logs the walls' conditions, up to 8 KiB for each field.

**Test.** `test_put_must_name_the_spelling_of_the_field_that_hides_the_passage` in `tests/security/test_wall_removal.py`.

## A put with a member certificate, or in a running bulk request

The same tester found two ways in which a put used outdated walls. A member certificate needed no key lease, so it wrote through a gateway
that had missed a new wall. And a bulk request read the walls once, so its later batches exposed passages after the wall's key had been created.

**Fix.** Each batch with a put is checked just before it is sent, as in [bug 3.4](bug-3-04-request-continues-after-revocation.md). It needs a
lease, whatever the credential, and fails if a wall has appeared since the request began. Adding the new wall to the batch would not be enough,
because a document write has already compared metadata with the old walls.

**Cost.** Puts that overlap the creation of a new wall get a 503. So does a put with a member certificate on a gateway without a lease,
unless it sends `Wall-Removal: allow`.

**Tests.** `tests/security/test_running_requests.py`.
