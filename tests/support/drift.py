"""The catalogue of injected drifts."""

from .corpus import MULTILINGUAL_TEXTS

RARE_TOKEN = "zanzibar"

DRIFTS = {
    "weights": {"kind": "weights", "magnitude": 0.02},
    "rare_token": {"kind": "rare_token", "tokens": [RARE_TOKEN], "magnitude": 0.5},
    "tokenizer": {"kind": "tokenizer"},
    "tokenizer_non_ascii": {"kind": "tokenizer", "variant": "non_ascii"},
    "case_folding": {"kind": "normalization"},
    "unicode_form": {"kind": "normalization", "variant": "unicode_form"},
    "scale_up": {"kind": "scale", "magnitude": 0.02},
    "scale_down": {"kind": "scale", "magnitude": -0.02},
    "scale_tiny": {"kind": "scale", "magnitude": 0.0001},
    "projection": {"kind": "projection"},
    "partial_upgrade": {"kind": "partial_upgrade"},
    "cells": {"kind": "cells"},
    "terms": {"kind": "terms"},
}

# Texts whose codes the narrow drifts change. Workloads write them and search for them.
SENSITIVE_TEXTS = MULTILINGUAL_TEXTS + [
    f"The {RARE_TOKEN} {subject} is governed by this Agreement."
    for subject in ("lease", "license", "escrow", "warranty", "royalty", "audit")
]


def make_sensitive_passages(count):
    return [
        {"id": f"sensitive-{index}", "text": SENSITIVE_TEXTS[index % len(SENSITIVE_TEXTS)]}
        for index in range(count)
    ]


def wait_for_repair(cluster, previous_alarm_count, **options):
    """Wait until an alarm beyond previous_alarm_count is raised and every replica is verified again."""
    cluster.wait_for_state(
        lambda state: state["drift_alarm_count"] > previous_alarm_count, "the drift is detected", **options
    )
    return cluster.wait_until_verified(**options)
