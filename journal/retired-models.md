# Retired models and the words in incidents

**Problem.** The anchors of a fitted format 2 model spell out its vocabulary. Every process kept each model that it had ever loaded, so names from
erased contracts outlived a refit and an upgrade. Incidents quoted anchors too, in etcd and to keys with a wall.

## When to delete a model

| Option | Outcome |
|---|---|
| The controller orders the deletion when an upgrade ends | Misses a process that is stopped, and `--model` brings the file back at the next start. |
| Only an erasure deletes | Leaves gateways and controllers out, and models stay for up to 12 hours. |
| **Each process deletes what its settings do not name** | Needs no message or record, and also covers restarts and the files of earlier releases. |

Three things could have made that unsafe.

- An uploaded bundle is stored before the record names it. It is pinned until later settings do, or for 30 s. If the pin expired too early, the
  upgrade would wait in `preparing` until the upload is repeated, and nothing would be lost.
- A restored etcd may name a retired model. The controller sends no settings to a member that knows newer ones, and a process deletes nothing
  until it has loaded the active model.
- `cluster up --model FIRST` must still resume a cluster that has retired that model. An empty tombstone remembers the digest.

`cluster up` keeps its own copy, `initial.model`, which every process gets as `--model`. Deleting it would break the commands in `cluster.json`, so
the controllers overwrite it with the active model. They do that only for a file named by `--active-model-copy`, never for a user's `--model`.

## Incidents

Hiding the explanation from walled keys closes the leak, but leaves the words in etcd. So an incident stores only the numbers of its example
anchors, and the controller adds their texts from the loaded model for each reader. Records of release 5c69bda are rewritten when a controller
loads them. Their old versions stay in etcd's files until etcd compacts and reuses that space.

## Unreachable gateways

An erasure first waited for every live process to confirm its deletion. A gateway that sent heartbeats, but whose RPC address refused connections,
then blocked `erase --wait` without end. It is now skipped like a stopped one, since it holds no passage and deletes the model by itself. Reporting
the file count in the heartbeat would keep the confirmation for it, and was not built.
