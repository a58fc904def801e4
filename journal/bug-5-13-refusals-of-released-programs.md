# Bug 5.13: three refusals break released programs

**Found by** the audit in [aimed-audit.md](aimed-audit.md), and a review of the promises (models).

**How it showed.** The Python client of `5c69bda` cannot confirm a guarded delete. A range fails over an ambiguous date that a release
stored. With long deny lists, a put that omits the field is refused even if no wall hides the stored value.

**Cause.** Release `183e2a3` added each refusal to prevent a loss, a wrong answer or a leak.

**Open.** The first two stay.

The old client's delete is the same request as a mistyped one, which can remove every passage. Even a refusal with no matches protects:
`clinet=acme` would report success and leave Acme's data. The way out is the new client.

A stored `01/03/2024` does not record its order, so an answer would have to guess it or skip the contract. The way out is a reload with a
date order, or `skip_unreadable`.

**Fix of the third.** The shard decides on a put from the log entry alone. Beyond 8 KiB of conditions, the entry names only the field, because
whole lists would add 800 KB to each put in `test_put_logs_no_long_list_of_walled_values`. The gateway now reads the stored metadata first, and
checks the put against the whole walls (`long_walls.h`). If it exposes nothing, the mutation carries the digest of that metadata, and the shard
skips its stricter check while the passage still has it. Sending the put again after a refusal was rejected: it needs a second outcome for one
request identity, and reorders the lines of a bulk request.

**Cost.** Under such walls, each put is preceded by a read, of up to 256 passages at a time. The needless 409 remains if the metadata changes
between the read and the write, or if the read fails. This was not timed.

**Test.** `test_long_deny_list_refuses_no_put_that_exposes_nothing` in `tests/security/test_wall_removal.py`.
`test_put_logs_no_long_list_of_walled_values` had required the needless 409, and now requires one for a value of a long list. These are
expected to fail: `test_released_delete_request_with_only_negative_conditions_succeeds` in `tests/api/test_change_guard.py`, and
`test_a_released_range_request_succeeds_over_a_stored_ambiguous_date` in `tests/api/test_dates.py`.
