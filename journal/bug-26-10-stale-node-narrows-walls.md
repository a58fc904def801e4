# Bug 26.10: a spare node narrowed every `allow`

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A drained node had been stopped since `5c69bda`, and started first after the upgrade from `183e2a3`. All keys got the older rules.

**Cause.** The controller took the previous release from the first node that opened its database.

**Fix.** A node reports it only once it has a primary, which needs a current log. Raising the rules on a later report was rejected: answers would
be wrong in between, and a restored key has its older rules on purpose.

**Test.** The second half of `test_key_is_refused_until_a_primary_has_reported_its_release`, and the finder's script with the released binaries.
