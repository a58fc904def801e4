# Bug 75.2: the benchmark's test of lost deletes failed on a loaded machine

**Found by** a run of the CI at a load average above 100, in the stage with AddressSanitizer.

**How it showed.** The benchmark found no wrong answer from a fake gateway that loses deletes.

**Cause.** The test sent requests for 1 s, and the median reply took 2.2 s. An answer is wrong only if its search began after the delete's reply,
so the checker was right.

**Fix.** That test sends requests for 4 s. Its assertions, rates and seed are unchanged. A machine that is several times slower still could fail it.

**Test.** `BenchmarkRunTest.fails_a_gateway_that_loses_deletes`.
