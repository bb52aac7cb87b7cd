"""Fault tests and measurements on real processes. tests/README.md describes them."""
