# Bug 1040: the audit line of an abandoned search reported a timeout

**Found by** an independent tester (a model).

**How it showed.** A search that lost to its hedge had the status 503 and the error "no verified answer within timeout_ms=1000", after far less time.

**Cause.** A search that stops for a closed connection shared the error of one that has reached its deadline.

**Fix.** Its error is "the client has disconnected", and the line of a read that stops so has the status 499. A write keeps its 503, which means that it may have been applied.

**Cost.** A read with an audit record copies one stop token.

**Tests.** `tests/security/test_abandoned_reads.py`.
