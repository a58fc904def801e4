# Bug 31.6: `load` failed at once while a proxy answered 502

**Found by** an independent tester of the clients (a model), who restarted the gateways behind nginx.

**Cause.** `load` begins with one request that is not repeated, so that a wrong URL fails early. Any error of it ended the command.

**Fix.** After a 429 or a 5xx it goes on, and repeats its batches for 60 s as usual.

**Cost.** A proxy that is misconfigured is reported after a minute.

**Test.** `test_load_starts_while_a_proxy_reaches_no_gateway` in `tests/cli/test_load_retry.py`.
