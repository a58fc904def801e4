# Bug 1151: a bulk load takes more processor time than under 0.2.0 (open)

**Found by** the developers. The known issues mentioned it without a row.

**How it showed.** In one run of 2.5 million passages, the node took 44.0 µs a passage, against 36.8 under 0.2.0. The load itself took 35.1 s against 37.4.

**Cause.** The word index, which 0.2.0 lacks, takes 7.9 µs.

**Fix.** [load-processor-time.md](load-processor-time.md) has what was tried, which saved a tenth of the time of 0.3.0.

**Tests.** `bench/node/load_and_restart.py --count 2500000` prints the figure as `node_microseconds_per_passage`.
