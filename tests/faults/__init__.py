"""Fault tests and measurements on real processes. docs/guarantees.md describes them."""
