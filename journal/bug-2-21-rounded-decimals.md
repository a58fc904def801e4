# The Python client rounded long decimals

**Found by** an independent tester of the clients (a model).

**How it showed.** After a get and a put of a passage, a filter on its rate of 20 digits missed it.

**Cause.** `json.loads` returns a `float`.

**Fix.** A number that a `float` would round is returned as a subclass that keeps its text, and the encoder writes that text. Returning a `Decimal`
would have broken programs that multiply the value by a `float` or pass it to `json.dumps`. The encoder also accepts a `Decimal`.

**Cost.** Lists and objects are encoded in Python, because `json.dumps` has no hook for numbers.

**Test.** `test_long_decimal_survives_a_get_and_a_put` in `tests/client/test_values.py`.
