"""The audit of named walls that change while processes, links and disks fail."""
