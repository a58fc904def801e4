# Bug 35.5: an interrupted migration of the keys continued with older rules

**Found by** an independent tester of the fixes of keys, backups and phrases (a model).

**How it showed.** A node that had missed `183e2a3` caught up and became a primary while 9,000 keys were migrated. The controller and the other
nodes were then killed. 7,600 keys got the rules of `5c69bda`.

**Cause.** The fix of bug 26.10 took the rules from each request anew.

**Fix.** The remaining keys get the highest earlier rules that a key already has.

**Test.** `KeyTable.interrupted_migration_continues_with_its_value_rules`, which failed before the fix.
