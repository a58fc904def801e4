# Bug 5.4: the Python client printed the API key, and dropped a dry run's refusal

**Found by** an independent tester of the clients (a model), and one of the tools (a model).

**How it showed.** A key that was read from a file with its line feed appeared whole in a `ValueError`. A date order for `échéance` was
refused. A dry run did not say that its filter was a likely mistake.

**Cause.** The values went to `http.client` unchecked, which quotes an invalid one and encodes in Latin-1. The client returned only the count.

**Fix.** The client trims both values, sends them in UTF-8, and refuses a control character without quoting the value. A dry run's refusal
is a Python warning, so that the method still returns a number.

**Cost.** None.

**Test.** `test_header_values_and_the_refusal_of_a_dry_run` in `tests/client/test_client_connections.py`, which failed before the fix.
