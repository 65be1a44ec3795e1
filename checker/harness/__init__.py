"""Runs a head under load and faults, and writes a record. It judges nothing."""
