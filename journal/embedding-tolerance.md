# The rounding tolerance

**Problem.** The float32 path can round a component to another integer than the float64 path does. That
changes a code, and looks like drift. A text with a component within the tolerance of a rounding boundary is
therefore recomputed in float64. A small tolerance lets wrong codes through, and a large one wastes time.

## Measurements

`build/bench/tolerance_study MODEL passages-*.jsonl.gz`: 80,157 real passages, the model fitted on CUAD.

| Jitter | Largest error | Tolerance | Wrong codes | Recomputed |
|---|---|---|---|---|
| none | 4.7e-7 | 0 | 13 | 0% |
| none | 4.7e-7 | 2.2e-8 | 6 | 0.1% |
| none | 4.7e-7 | 8.9e-8 | 0 | 0.3% |
| none | 4.7e-7 | 7.1e-7 | 0 | 2.3% |
| none | 4.7e-7 | **2e-6** | 0 | 6.3% |
| 1e-6 | 1.3e-6 | 0 | 740 | 0% |
| 1e-6 | 1.3e-6 | 2.6e-7 | 424 | 0.8% |
| 1e-6 | 1.3e-6 | **8.3e-6** | 0 | 23.6% |
| 1e-4 | 1e-4 | 0 | 47,337 | 0% |
| 1e-4 | 1e-4 | 2.5e-5 | 14,579 | 55.9% |
| 1e-4 | 1e-4 | 1e-4 | 0 | 96.2% |
| 1e-4 | 1e-4 | **8e-4** | 0 | 100% |

## Options

- **A fixed 2e-6** fails under jitter above it.
- **A fixed 1e-4** covers the required jitter, but recomputes 96% of texts on every healthy machine.
- **8 times the error measured on 100 anchors** was the first version. It gave 7.1e-7, only 1.5 times the
  largest error on real passages, which have five times the anchors' error.
- **The larger of that and 2e-6** (bold above) is what runs. It leaves a factor of 4 without jitter, and of 6
  to 8 with it.

An embedder instance is immutable and calibrates itself when it is created, and injected jitter creates a new
instance. Noise that began within an instance's life would not widen its tolerance. It would still raise no
alarm, because every mismatch is confirmed in float64 first.

## A wrong guess

The float32 path was expected to be about twice as fast as float64. Tokenizing and the integer row sum take most
of the time and are shared, so with 6% recomputed it gains next to nothing (`docs/internals/model-specification.md` has both times).

Since the projection is [exact on every path](embedding-speed.md), float32 only normalizes. The errors above are from before
that change, and the tolerance was kept.

## False alarms

`build/bench/false_alarm_study --model MODEL` ran 100,000 full anchor passes, spread evenly over three kernels and
jitter of 0, 1e-7, 1e-6, 1e-5 and 1e-4, each with its own noise. There was no alarm. The probe computes in float64,
where jitter cannot reach it, so each pass also embedded all anchors on the float32 path: none of those billion
codes was wrong either.

Probing, with the caches cold between probes, took 0.069% of a core. A probe sends nothing by itself: the
fingerprint travels in the heartbeat. On an idle cluster of 400 shards, `ss` counted 654 bytes/s of TCP payload from
a node with 200 replicas to the controller, and 760 bytes/s from a gateway, for the whole heartbeat.
