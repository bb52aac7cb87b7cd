"""Fixtures for the tests of TLS."""

import ssl

import pytest

from support.certificates import issue_certificate, make_client_context
from support.fleet import make_tenant


@pytest.fixture
def authority(tmp_path):
    return issue_certificate(tmp_path, "authority", is_authority=True)


@pytest.fixture
def server_certificate(tmp_path, authority):
    return issue_certificate(tmp_path, "server", issuer=authority)


@pytest.fixture(params=[ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3], ids=["tls1.2", "tls1.3"])
def tls_version(request):
    return request.param


@pytest.fixture
def client_context(authority, tls_version):
    return make_client_context(authority, version=tls_version)


@pytest.fixture
def start_tls_server(fleet, server_certificate):
    """A function that starts a server, whose tenant "carts" uses TLS and has the given further keys."""
    def start_server(**keys):
        server = fleet.add_server("home", make_tenant("carts", "64MiB", **server_certificate.get_tenant_keys(), **keys))
        fleet.start()
        return server

    return start_server
