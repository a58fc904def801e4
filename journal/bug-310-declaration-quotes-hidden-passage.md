# A declaration's error quoted a hidden passage

**Found by** an independent tester (a model).

**How it showed.** An administrator whom a wall denies declared a field as a number. The 400 gave the ID and the value of a hidden passage.

**Cause.** The shards check all passages, and the gateway forwarded their message to any caller.

**Fix.** Such a caller gets a message without the passage. The check for unknown fields of its new walls and keys sees only its visible passages. Checking
only the visible passages against the declaration is impossible, since all must fit.

**Cost.** The 400 still shows that some passage does not fit.

**Tests.** `tests/security/test_walls_and_declarations.py`.
