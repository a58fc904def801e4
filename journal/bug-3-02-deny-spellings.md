# Bug 3.2: `deny` missed the punctuation of matter numbers

**Found by** independent testers of the gateway and of the search path (models).

**How it showed.** `deny matter=2024-017` showed `2024/017`, and `deny matter=4711` showed `#4711`. `any_of_folded` and the guard of a
delete missed them too.

**Cause.** Each value had one type, and a lookup stayed within its operand's. `2024-017` is an ordinal date, `4711` is a number, and their
other spellings are text.

**Fix.** A folded comparison also looks up the operand's folded text among the values of every type. A string that is a number or a time
has a second attribute with its text. Plain numbers and YYYY-MM-DD are by far the most common, so they have none: the lookup derives them
from the operand's digits.

A first design gave every number its text, which made the JSON numbers -5 and 5 equal. Their sign is therefore no punctuation.

**Cost.** Times of day, and dates and numeric strings in other spellings, take one or two more attributes in the index. Not measured.

**Test.** `test_equality_follows_the_reference` and `test_deny_hides_every_spelling` in `tests/api/test_value_properties.py`.
