# A wall that was stored during a declaration kept the old type

**Found by** an independent tester (a model).

**How it showed.** A wall and a new format of its date field were sent together, and both succeeded. The wall then read `04/01/2024` as January, and showed it.

**Cause.** Each request checked the other's state only at its start.

**Fix.** A declaration checks the walls again before it commits (bug 103). A wall reads the schema again once every gateway has it, and gets a 503 if a
type has changed, so its retry binds it again. A new key's wall cannot be edited, so that key is revoked, and its creation gets a 409. Refusing a wall
while a declaration is pending was rejected: the declaration can begin and end between the wall's first read and its commit.

**Cost.** One more read of the schema for a wall on a declared field. The unacknowledged wall has the old type until the retry.

**Tests.** `tests/security/test_walls_and_declarations.py`.
