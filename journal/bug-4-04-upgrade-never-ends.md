# Bug 4.4: an acknowledged upgrade never ended

**Found.** Two independent testers (models) killed the active controller right after its 200, and the upgrade stayed in `preparing`. One
also saw no progress with passages of 63,000 bytes on one core.

**Cause.** The reply came while only that controller had the bundle. A backfill request held 128 passages of any size, and had a timeout of
2 s.

**Fix.** The controller replies once two other gateways or controllers have stored the bundle, or all if there are fewer. After 10 s one
suffices, and with none the reply is 503. A process asks up to 64 peers for a bundle instead of 4. A backfill request holds at most 128 KiB
of text.

**Cost.** The request for an upgrade takes as long as a download of the bundle.

**Tests.** `test_acknowledged_upgrade_survives_the_active_controller` in `tests/drift/test_upgrade_faults.py`, and
`DriftServiceTest.splits_a_backfill_of_large_texts_into_small_requests`.
