"""Starts, loads, measures and checks a cluster on separate machines."""
