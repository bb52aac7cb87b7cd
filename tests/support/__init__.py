"""Fixtures and utilities for tests that run real memtide processes."""
