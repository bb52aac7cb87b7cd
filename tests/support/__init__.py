"""Helpers for tests that run real memtide processes."""
