# Bug 13.2: a repeated update overwrote a later one

**Found by** an independent tester of the fixes of documents and backups (a model).

**How it showed.** A second update reverted an interrupted one. The repetition then changed most passages again.

**Cause.** An update does not write a passage that already has its values, so versions did not show it.

**Fix.** A continued update or delete changes nothing, and is refused, if an amendment or another update has held a lock since it began. Each
update declares a pseudo-field derived from its change ID, so the lock table's copy positions answer that. Writing unchanged passages was
rejected, because every update would pay for it.

**Cost.** An update or amendment of unrelated passages causes the 409 too.

**Test.** `test_repeated_update_keeps_the_values_of_a_later_update` in `tests/api/test_repeated_changes.py`.
