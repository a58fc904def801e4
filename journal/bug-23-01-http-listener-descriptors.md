# Bug 23.1: two HTTP listeners could take all file descriptors

**Found by** a developer's review of the code (a model).

**How it showed.** A gateway with `--metrics-listen` and a limit of 256 open files ran out of them with 200 idle connections on each port.

**Cause.** Each listener allowed itself the share of the descriptors that was meant for all HTTP connections.

**Fix.** The share is divided. The metrics port gets a sixteenth of the limit, the unfinished TLS handshakes of each port another, and the API the rest.

**Cost.** Below a limit of about 29,000 open files, the API holds fewer connections: 576 instead of 768 at 1,024.

**Test.** `test_both_http_listeners_together_leave_descriptors` in `tests/deployment/test_descriptor_limit.py`.
