# Bug 2.6: a day equaled months and matter numbers

**Found by** independent testers of the gateway and of the search path (models).

**How it showed.** A delete of `2024-03-01` also deleted `2024-03`, `20240301` and the matter `2024-061`. An `allow` showed them.

**Cause.** Whether a spelling may be an identifier was tested only for the operand. A day's interval covered every stored time in it.

**Fix.** Such values have their own attribute type, which ranges read and equality does not. The same mistake made `2024-061 2` a certain
time, two o'clock. A bare number after such a spelling leaves it ambiguous.

Removing the match everywhere would have narrowed every stored `deny` of a day. A `deny` therefore keeps the whole interval, and so does a
`none_of` in the `allow` of a key from an earlier release.

**Cost.** A program that relied on the wider match needs a range with the day as both bounds.

**Test.** `test_equality_follows_the_reference` in `tests/api/test_value_properties.py`, and `tests/compatibility/test_released_walls.py`.
