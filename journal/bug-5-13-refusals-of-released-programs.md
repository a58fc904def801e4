# Bug 5.13: three refusals break released programs

**Found by** the audit in [aimed-audit.md](aimed-audit.md), and a review of the promises (models).

**How it showed.** The Python client of `5c69bda` cannot confirm a guarded delete. A range fails over an ambiguous date that a release
stored. With long deny lists, a put that omits the field is refused even if no wall hides the stored value.

**Cause.** Release `183e2a3` added each refusal to prevent a loss, a wrong answer or a leak.

**Open.** All three stay.

The old client's delete is the same request as a mistyped one, which can remove every passage. Even a refusal with no matches protects:
`clinet=acme` would report success and leave Acme's data. The way out is the new client.

A stored `01/03/2024` does not record its order, so an answer would have to guess it or skip the contract. The way out is a reload with a
date order, or `skip_unreadable`.

The shard decides on a put from the log entry alone. Beyond 8 KiB of conditions, the entry names only the field, so dropping the refusal
would expose the hidden values too. Logging whole lists would add 800 KB to each put in `test_put_logs_no_long_list_of_walled_values`. A fix
is possible, but was not attempted: after the refusal, the gateway could read the stored passage, and send the put again with only the
conditions on its values, and on condition of its version. That needs a second outcome for one request identity. The way out is to name the
field, if need be as `null`.

**Test.** These are expected to fail: `test_released_delete_request_with_only_negative_conditions_succeeds` in
`tests/api/test_change_guard.py`, `test_a_released_range_request_succeeds_over_a_stored_ambiguous_date` in `tests/api/test_dates.py`, and
`test_long_deny_list_refuses_no_put_that_exposes_nothing` in `tests/security/test_wall_removal.py`.
