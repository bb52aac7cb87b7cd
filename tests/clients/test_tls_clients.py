"""pymemcache and Dalli over TLS. The get_multi of Dalli 3.0 raises an error with any TLS server."""

import json
import os
import ssl
import subprocess

import pytest
from pymemcache.client.base import Client

from support.certificates import issue_certificate, make_client_context
from support.fleet import TIMEOUT_SECONDS, make_tenant

DALLI_SCRIPT = """
require "dalli"
require "json"
address, authority, certificate, key = ARGV
context = OpenSSL::SSL::SSLContext.new
context.set_params(ca_file: authority)
if key
  context.add_certificate(OpenSSL::X509::Certificate.new(File.read(certificate)), OpenSSL::PKey.read(File.read(key)))
end
Dalli.logger.level = Logger::WARN
client = Dalli::Client.new(address, ssl_context: context, socket_timeout: 60, username: "shop", password: "secret")
items = (0...200).to_h { |index| ["item:#{index}", Random.bytes(index * 1000)] }
client.multi { items.each { |name, value| client.set(name, value) } }
has_all_items = items.all? { |name, value| client.get(name) == value }
puts JSON.generate([has_all_items, client.incr("counter", 1, 0, 41), client.incr("counter")])
"""


@pytest.fixture
def authority(tmp_path):
    return issue_certificate(tmp_path, "authority", is_authority=True)


@pytest.fixture(params=[False, True], ids=["anonymous", "client_certificate"])
def client_certificate(request, tmp_path, authority):
    return issue_certificate(tmp_path, "client", issuer=authority) if request.param else None


def start_tenant(fleet, authority, client_certificate, **keys):
    keys |= issue_certificate(fleet.directory, "server", issuer=authority).get_tenant_keys()
    if client_certificate is not None:
        keys["tls_client_ca_file"] = str(authority.path)
    server = fleet.add_server("home", make_tenant("shop", "64MiB", **keys))
    fleet.start()
    return server.get_endpoint("shop")


def run_script(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=2 * TIMEOUT_SECONDS)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads(result.stdout)


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3], ids=["tls1.2", "tls1.3"])
def test_pymemcache(fleet, authority, client_certificate, version):
    client = Client(start_tenant(fleet, authority, client_certificate), timeout=TIMEOUT_SECONDS,
                    tls_context=make_client_context(authority, client_certificate, version))
    items = {f"item:{index}": os.urandom(index * 1000) for index in range(200)}
    client.set_many({**items, "counter": b"41"})
    assert client.get_many(items) == items
    assert client.incr("counter", 1) == 42


def test_dalli(fleet, authority, client_certificate):
    (fleet.directory / "passwords").write_text("shop:secret\n")
    endpoint = start_tenant(fleet, authority, client_certificate, password_file="passwords")
    client_paths = [client_certificate.path, client_certificate.key_path] if client_certificate else []
    assert run_script("ruby", "-e", DALLI_SCRIPT, "%s:%d" % endpoint, authority.path, *client_paths) == [True, 41, 42]
