# Bug 25.3: a repeated amendment overwrote a later put that omitted a wall's field

**Found by** an independent tester of the clients (a model), and by a reader of the code.

**How it showed.** Some key denied a value of `client`. An amendment that named `client` was interrupted, and a user put one of its pending
passages without that field. The repetition answered 200, and the put's text was gone.

**Cause.** The repetition counted such a put as earlier than the amendment, so that the passage would not stay outside the wall. It looked only
at the field's name. And the put had been acknowledged, so no order justified replacing it.

**Fix.** A later put always stays. If a wall hides the line's value, and the put omits that field, the line gets a 409, because a success would
claim a wall that one passage lacks. The rule is the shard's own, through `WholeWalls`.

**Cost.** Such an amendment needs a new key.

**Test.** `test_repetition_keeps_a_later_put_that_omits_the_field_of_a_wall` in `tests/api/test_interrupted_groups.py`.
