# `if_match=version` was unconditional for a key with a wall

**Found by** an independent tester of the clients (a model).

**How it showed.** A Python program passed the version from its put as `if_match`, and overwrote a colleague's later edit.

**Cause.** Such a key gets `None` as a version, and `None` was also the default that meant no condition.

**Fix.** The default is a value of its own. `None` or an empty string raises a `ValueError` that names the etag as the alternative.

**Cost.** A program that passed `None` on purpose has to omit the argument.

**Test.** `test_version_of_a_walled_key_is_not_an_unconditional_write` in `tests/client/test_values.py`.
