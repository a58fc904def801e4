"""The zones of a cluster that was started with `cluster up --zones`."""


def list_zone_processes(cluster, zone):
    zone_count = cluster.options["zones"]
    return [name for name in cluster.list_names() if f"zone-{int(name.split('-')[1]) % zone_count}" == zone]
