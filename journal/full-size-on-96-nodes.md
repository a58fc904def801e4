# Two billion passages on 96 nodes

## Question

Do 96 six-core nodes and 12 six-core gateways, or 648 cores, serve 6,000 searches/s over 2 billion passages within 50 ms, with TLS, API keys and the audit log?
Where do they saturate, and what do a storm, a lost node and a write burst cost? No smaller cluster has both the width of 32 groups and 65 million passages a node.
[The rehearsal](full-size-rehearsal.md) showed that the data fit.

## Result

Yes, on these hosts. [docs/scaling.md](../docs/scaling.md#full-size) has the figures. The run took 49 minutes, or 548 core-hours, of which the load took 28 minutes.

- **The product is now close to the floor.** The prototype's `no-scan` had a p99 of 28 to 43 ms (three runs of three clients), and the product 34 to 39.
- **The first three runs missed or barely met the objective,** with 57, 44 and 49.7 ms. They began 40 s after the last layout was built. The page cache may still have been filling; that was not isolated.
- **The gain since [the width runs](width-of-32-groups.md) is partly the hosts'.** The prototype had 39 to 97 ms there. The product's p99 was twice the prototype's then, and is about 1.1 times now. The changes were not measured one by one.
- **The first miss at 15,000/s was the clients'.** They waited up to 0.9 s for connections. The cluster's own saturation lies at or above that rate, and was not found.
- **Seven nodes were killed for lack of memory near the end of the load.** The driver's temporary gateways ran on the nodes, and each loaded a search sample of about 6 GiB from shards that were complete.
  The author of the sample had warned of this, and I wrongly assumed that no sample is read during a load. The nodes were restarted by hand and caught up, and the loaders now have no sample.
  A default of a quarter of the machine's memory remains a risk for a gateway that shares its machine.
- The word index was on a second file system, so `disk_bytes_per_passage` in the reports lacks its 88 bytes.
- `later-check` checked the answers of all runs after the first together. Its `failed_phases` only means that this directory has no phase reports.

## Leads

| Observation | Next step |
|---|---|
| A zone that is cut off keeps p99 between 90 and 260 ms for all 15 s, with two thirds of the cores idle before. The time is on the nodes (p99 71 ms) and in the gateways (29 ms). | Reproduce it in the latency simulator. Check the fences, and how the load is spread over the two remaining replicas. |
| The storm has a p99 of 119 ms as the drift begins, and of 72 and 54 during the repair. | Profile the exclusion of a shard from a shared layout. |
| In steady traffic, nodes excluded 5,500 shards a second, although every answer was full. | Find the reason. Each such refusal costs a retry. |
| A write takes 30 ms at the median. | Most of it is round trips through the tunnels. |
