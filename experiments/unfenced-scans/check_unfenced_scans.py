#!/usr/bin/env python3
"""Checks the Spin models of this directory. It needs spin and gcc.

Exits with 0 if every design case passes exhaustively and every mutation violates an assertion.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

MEMORY_LIMIT_MIB = 6000


@dataclass(frozen=True)
class Case:
    model: str
    definitions: str

    @property
    def name(self) -> str:
        return f"{self.model} {self.definitions}"

    @property
    def expected_outcome(self) -> str:
        return "violation" if "MUTATION=" in self.definitions else "passed"


def list_mutations(model: str, definitions: str, mutations: str) -> list[Case]:
    return [Case(model, f"MUTATION={mutation} {definitions}".strip()) for mutation in mutations.split()]


CASES = [
    Case("epochs", "EPOCH_COUNT=3 FAULT_COUNT=2"),
    Case("epochs", "EPOCH_COUNT=2 FAULT_COUNT=3"),
    Case("epochs", "EPOCH_COUNT=2 FAULT_COUNT=1 WRITE_COUNT=2 TRACK_FOOTPRINTS=1"),
    Case("epochs", "EPOCH_COUNT=3 FAULT_COUNT=1 CHANGE_VOTERS=1"),
    Case("conflicts", "ENTRY_COUNT=3"),
    Case("progress", "LOSE_FLOOR_SHARD=0"),
    Case("progress", "LOSE_FLOOR_SHARD=1"),
    *list_mutations(
        "epochs",
        "FAULT_COUNT=0",
        """NO_FLOOR_BEFORE_ACTIVATION ACTIVATE_BEFORE_ACKNOWLEDGEMENT UNFENCED_FLOOR_READ CACHED_FLOOR
        COMPARE_MEMBERSHIP""",
    ),
    *list_mutations(
        "epochs",
        "EPOCH_COUNT=2 FAULT_COUNT=0 TRACK_FOOTPRINTS=1",
        "SCAN_UNSTABLE_SNAPSHOT NO_CONFLICT_CHECK MISSING_FOOTPRINT_IS_EMPTY FOOTPRINT_SURVIVES_TRUNCATION",
    ),
    *list_mutations(
        "epochs",
        "FAULT_COUNT=1",
        """READERS_FROM_ACTIVATED_EPOCH NO_FLOOR_FOR_RECOVERY NO_HISTORY_CHECK HISTORY_SET_AT_APPLY
        SEED_FROM_ACTIVATED_EPOCH NO_INCARNATION_CHECK ASSERT_UNREACHABLE""",
    ),
    *list_mutations("epochs", "EPOCH_COUNT=2 FAULT_COUNT=2", "SEED_BEFORE_REPORTS"),
    *list_mutations("epochs", "FAULT_COUNT=0 CHANGE_VOTERS=1", "READERS_FROM_NEW_VOTERS"),
    *list_mutations(
        "conflicts",
        "",
        """IGNORE_TOUCHED_HITS IGNORE_CANDIDATES EXCLUDE_TIES CUTOFF_OF_SHORT_REPLY UPDATE_HAS_ONLY_KEYS
        IGNORE_COPIES IGNORE_GLOBAL_ENTRIES IGNORE_UNDECIDED_VALUES ASSERT_UNREACHABLE""",
    ),
    *list_mutations(
        "progress",
        "LOSE_FLOOR_SHARD=0",
        """FLOOR_SHARD_NEEDS_FLOOR LAZY_FLOOR_SHARD_EVICTION FLOOR_SHARD_MAJORITY_IN_ONE_ZONE
        WAIT_FOR_CONFLICTING_ENTRY WAIT_FOR_ACTIVATION""",
    ),
    *list_mutations(
        "progress",
        "LOSE_FLOOR_SHARD=1",
        "NO_STOPPED_EXEMPTION WAIT_FOR_FLOOR_READ SILENT_REPLICA_WITHOUT_FLOOR_SHARD",
    ),
]


def run_verifier(case: Case) -> str:
    """Generates, compiles and runs the verifier of case, and returns its output."""
    model_path = Path(__file__).with_name(f"{case.model}.pml")
    is_exhaustive = case.expected_outcome == "passed"
    compiler_flags = ["-O1" if is_exhaustive else "-O0", "-w", "-DSAFETY", "-DNOREDUCE", "-DNOCOMP"]
    commands = [
        ["spin", *(f"-D{definition}" for definition in case.definitions.split()), "-a", model_path.name],
        ["gcc", *compiler_flags, f"-DMEMLIM={MEMORY_LIMIT_MIB}", "-o", "pan", "pan.c"],
        ["./pan", "-n", "-w25" if is_exhaustive else "-w22"],
    ]
    with tempfile.TemporaryDirectory() as directory:
        shutil.copy(model_path, directory)
        outputs = [subprocess.check_output(command, cwd=directory, text=True) for command in commands]
    return outputs[-1]


def parse_outcome(output: str) -> str:
    if re.search(r"pan:\d+: assertion violated", output) and "invalid array index" not in output:
        return "violation"
    if "errors: 0" in output and not re.search("not completed|depth too small|MEMLIM", output):
        return "passed"
    return "incomplete"


def check_case(case: Case) -> bool:
    output = run_verifier(case)
    outcome = parse_outcome(output)
    state_count = re.findall(r"(\S+) states, stored", output)[-1]
    print(f"{case.name}: {outcome}, {state_count} states", flush=True)
    return outcome == case.expected_outcome


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "pattern", nargs="?", default="", help="a regular expression that selects cases by name"
    )
    pattern = parser.parse_args().pattern
    cases = [case for case in CASES if re.search(pattern, case.name)]
    if not cases:
        parser.error(f"pattern {pattern!r} matches no case")
    with ThreadPoolExecutor(min(4, len(os.sched_getaffinity(0)))) as executor:
        results = list(executor.map(check_case, cases))
    print(f"{sum(results)} of {len(results)} cases had the expected outcome")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
