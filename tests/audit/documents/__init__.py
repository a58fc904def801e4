"""The audit of atomic documents: a linearizability check of each document's history under faults."""
