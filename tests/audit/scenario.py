"""The cluster sizes and workloads that an audit can run."""

from dataclasses import dataclass, replace


@dataclass(frozen=True)
class Scenario:
    shard_count: int = 8
    node_count: int = 5
    id_count: int = 20_000
    text_count: int = 4000
    gateway_arguments: tuple = ()
    # A reader sleeps for this time between operations, and a writer for twice as long.
    think_time_s: float = 0.01
    max_drift_interval_s: float = 3
    stored_fractions: tuple = (0, 0.1, 1)
    upgrade_probability: float = 0.6
    recovery_timeout_s: float = 120
    # Adds mass edits, and requires that searches use layouts after each round of faults.
    has_layouts: bool = False
    # Adds corrupt text packs, and rounds that restore a snapshot of etcd.
    has_restores: bool = False
    # The timeout of one page of an export. None selects the client's default.
    export_timeout_s: float | None = None
    # Adds the clients of feature_workload.py, metadata in other programs' spellings, a model of format 1, and
    # erasures.
    has_features: bool = False
    # Replaces the rounds of faults by those of Maintenance.run_damage_round.
    has_file_damage: bool = False
    # A node, a gateway and a controller of a replaced cluster keep running.
    has_leftovers: bool = False
    # Puts process I of each role in zone I mod 3, makes faults hit whole zones, and adds drains and rebuilds.
    has_zones: bool = False
    # Up to this many shards split, each shortly before a fault.
    max_split_count: int = 0
    # Adds SIGTERM, repeated suspensions and more drains, after which nodes give up their shards.
    has_handovers: bool = False
    # The cluster starts with this one of dataset.fit_models(). Only the last has layouts and a search sample.
    first_model_index: int = 0


SCENARIOS = {
    "direct": Scenario(),
    "restores": Scenario(has_restores=True, export_timeout_s=4),
    "zones": Scenario(shard_count=12, node_count=9, has_zones=True),
    # Searches fetch their texts, as by default only those of a wide cluster do.
    "fetched": Scenario(gateway_arguments=("--max-spare-texts=0",), has_restores=True, export_timeout_s=4),
    # A replica gets layouts from 400,000 rows. From a million rows, a search joins a scan at any sector.
    "large": Scenario(
        shard_count=2,
        node_count=4,
        id_count=1_100_000,
        text_count=400_000,
        think_time_s=0.1,
        max_drift_interval_s=8,
        stored_fractions=(0, 0.001, 0.001, 0.02, 0.02, 0.3),
        upgrade_probability=0.15,
        recovery_timeout_s=300,
        has_layouts=True,
        has_restores=True,
        export_timeout_s=4,
    ),
}
SCENARIOS["features"] = replace(SCENARIOS["fetched"], has_features=True, has_leftovers=True)
# A model upgrade and a split exclude each other, so upgrades are rare.
SCENARIOS["splits"] = replace(
    SCENARIOS["features"],
    shard_count=2,
    id_count=12_000,
    gateway_arguments=("--sample-share=0.2",),
    upgrade_probability=0.1,
    max_split_count=46,
    has_handovers=True,
    first_model_index=1,
)
# Each node has about 10 shards in its layouts, and single ones drift, leave and return.
SCENARIOS["handovers"] = Scenario(
    shard_count=20,
    node_count=6,
    id_count=100_000,
    text_count=30_000,
    gateway_arguments=("--sample-share=0.05",),
    upgrade_probability=0,
    has_layouts=True,
    has_zones=True,
    has_handovers=True,
    first_model_index=1,
)
SCENARIOS["large_features"] = replace(SCENARIOS["large"], has_features=True)
# Each shard has enough versions for a text pack.
SCENARIOS["damage"] = Scenario(
    shard_count=4,
    node_count=4,
    id_count=40_000,
    think_time_s=0.03,
    export_timeout_s=4,
    has_features=True,
    has_file_damage=True,
    has_leftovers=True,
)
