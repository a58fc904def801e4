# Many bad lines stopped `load`

**Found by** a second independent tester of the clients (a model).

**How it showed.** With 64 shards, a file with 101,000 ambiguous dates gave "0 acknowledged, 0 rejected", and its valid line was not written.

**Cause.** A request's size grows with the shard count, and its lines were not limited. The gateway refuses a whole request with too many invalid lines.

**Fix.** A request has at most as many lines as the gateway reports errors for.

**Cost.** Very short lines take more requests on a large cluster.

**Test.** `test_many_lines_that_the_gateway_rejects_do_not_stop_the_load` in `tests/cli/test_load_failures.py`.
