"""Fixtures for all tests. MEMTIDE_BINARY_DIRECTORY selects the build; the default is build/bin."""

import tempfile
import zlib

import pytest

from support.fleet import Fleet
from support.namespace import is_in_namespace, run_in_namespace
from support.remote_tenant import RemoteTenant

SLOW_DIRECTORIES = ("tests/faults/", "tests/sim/")


def pytest_configure(config):
    config.addinivalue_line("markers", "own_network: see support/namespace.py")
    config.addinivalue_line("markers", "starts_first: takes minutes with a sanitizer, so it would finish last")


def pytest_collection_modifyitems(items):
    """Mixes the slow tests, which need several cores each, with the first 60% of the others, which mostly sleep."""
    def get_position(item):
        if item.get_closest_marker("starts_first") is not None:
            return 0
        return zlib.crc32(item.nodeid.encode()) * (0.6 if item.nodeid.startswith(SLOW_DIRECTORIES) else 1)

    items.sort(key=get_position)


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    if pyfuncitem.get_closest_marker("own_network") is None or is_in_namespace():
        return None
    run_in_namespace(pyfuncitem.nodeid, pyfuncitem.funcargs["tmp_path"] / "namespace")
    return True


@pytest.fixture
def fleet(tmp_path):
    """An empty fleet: add servers, then call start."""
    with Fleet(tmp_path) as new_fleet:
        yield new_fleet


@pytest.fixture
def socket_path():
    """A path for a Unix socket. In a namespace, tmp_path is too long for one."""
    with tempfile.TemporaryDirectory() as directory:
        yield f"{directory}/tenant.sock"


@pytest.fixture
def remote_tenant(fleet):
    """A running tenant that holds three times its size in leased pages."""
    return RemoteTenant(fleet)
