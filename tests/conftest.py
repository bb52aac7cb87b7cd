"""Fixtures for all tests. MEMTIDE_BINARY_DIRECTORY selects the build; the default is build/bin."""

import pytest

from support.fleet import Fleet
from support.remote_tenant import RemoteTenant


@pytest.fixture
def fleet(tmp_path):
    """An empty fleet: add servers, then call start."""
    with Fleet(tmp_path) as new_fleet:
        yield new_fleet


@pytest.fixture
def remote_tenant(fleet):
    """A running tenant that holds three times its size in leased pages."""
    return RemoteTenant(fleet)
