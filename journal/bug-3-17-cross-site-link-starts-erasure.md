# Bug 3.17: a link from another website started an erasure

**Found by** an independent tester of the gateway (a model), with the headers of a cross-site navigation to `/v1/erasures/ID`.

**Cause.** The check of a request's origin allowed every link, on the assumption that a GET changes nothing. This GET starts the erasure on
the nodes that do not know its ID.

**Fix.** A link may open only the routes that need no role: the dashboard's files and the health checks. The GET keeps its effect, because
that is how a restarted node resumes an erasure.

**Cost.** Another website cannot link to a passage's URL.

**Test.** `test_foreign_link_opens_only_the_dashboard` in `tests/security/test_transport.py`.
