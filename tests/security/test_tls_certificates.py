"""Server and client certificates: what `check-config` and a handshake refuse, resumption, and reloads."""

import re
import socket
import ssl
import subprocess
import textwrap
import time

import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from support.certificates import issue_certificate, make_client_context
from support.fleet import make_tenant
from support.moves import add_server, move_tenant
from support.processes import run_memtide, wait_until
from support.programs import upgrade_server
from support.text_connection import TextConnection


def is_refused(server, context, session=None):
    """With TLS 1.3, a client learns of a refusal only at its first read."""
    try:
        return TextConnection(server.get_endpoint("carts"), tls=context, tls_session=session).is_closed()
    except (ConnectionError, ssl.SSLError):
        return True


def open_connection(server, context, session=None):
    connection = TextConnection(server.get_endpoint("carts"), tls=context, tls_session=session)
    assert not connection.is_closed()
    return connection


def get_common_name(connection):
    return connection.socket.getpeercert()["subject"][0][0][1]


def test_check_config_names_the_line_and_the_cause(fleet, tmp_path, authority, server_certificate):
    valid = server_certificate.get_tenant_keys()
    expired = issue_certificate(tmp_path, "expired", is_authority=True, issuer=authority, valid_days=(-9, -2))
    (tmp_path / "garbage").write_text("not PEM\n")
    (tmp_path / "empty").write_text("")
    lines = server_certificate.path.read_text().splitlines(keepends=True)
    (tmp_path / "truncated").write_text("".join(lines[:2] + lines[4:]))
    (tmp_path / "encrypted").write_bytes(server_certificate.key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.BestAvailableEncryption(b"x")))
    second = authority.path.read_text()
    skipped_certificates = {"indented": textwrap.indent(second, "  "), "byte_order_mark": "\n\ufeff" + second,
                            "trusted": second.replace(" CERTIFICATE", " TRUSTED CERTIFICATE")}
    for name, text in skipped_certificates.items():
        (tmp_path / name).write_text("".join(lines) + text, encoding="utf-8")
    cases = [
        *(({**valid, key: name}, key, "only 1 of 2 certificates are readable")
          for name in skipped_certificates for key in ("tls_certificate_file", "tls_client_ca_file")),
        (expired.get_tenant_keys(), "tls_certificate_file", '"/CN=expired" expired on 2'),
        (issue_certificate(tmp_path, "leaf", issuer=expired).get_tenant_keys(), "tls_certificate_file", "/CN=expired"),
        (issue_certificate(tmp_path, "new", valid_days=(1, 2)).get_tenant_keys(), "tls_certificate_file", "not valid"),
        (issue_certificate(tmp_path, "weak", rsa_bits=1024).get_tenant_keys(), "tls_certificate_file", "too small"),
        (issue_certificate(tmp_path, "rare", curve=ec.SECP256K1()).get_tenant_keys(), "tls_certificate_file",
         "no client can use"),
        ({**valid, "tls_client_ca_file": "weak.pem"}, "tls_client_ca_file", '"/CN=weak" is weaker than RSA 2048'),
        ({**valid, "tls_certificate_file": "garbage"}, "tls_certificate_file", "no certificate found"),
        ({**valid, "tls_certificate_file": "truncated"}, "tls_certificate_file", "certificate 1 is malformed"),
        ({**valid, "tls_certificate_file": "absent"}, "tls_certificate_file", "No such file"),
        ({**valid, "tls_key_file": str(authority.key_path)}, "tls_key_file", "does not match"),
        ({**valid, "tls_key_file": "garbage"}, "tls_key_file", "no valid private key"),
        ({**valid, "tls_key_file": "encrypted"}, "tls_key_file", "has a passphrase"),
        ({**valid, "tls_client_ca_file": "empty"}, "tls_client_ca_file", "no certificate found"),
        ({**valid, "tls_client_ca_file": "expired.pem"}, "tls_client_ca_file", "expired on"),
        ({"tls_certificate_file": "server.pem"}, "[[tenant]]", 'lacks the required key "tls_key_file"'),
        ({"tls_client_ca_file": "authority.pem"}, "[[tenant]]", 'lacks the required key "tls_certificate_file"')]
    for keys, line_start, cause in cases:
        server = fleet.add_server("home", make_tenant("carts", "16MiB", **keys))
        server.write_config()
        message = run_memtide("check-config", server.config_path, expected_code=2).stderr
        line_number = int(message.split(".toml:")[1].split(":")[0])
        assert cause in message
        assert server.config_path.read_text().splitlines()[line_number - 1].startswith(line_start)


def test_one_file_from_windows_may_hold_an_rsa_chain_and_its_key(fleet, tmp_path, authority, client_context):
    intermediate = issue_certificate(tmp_path, "intermediate", issuer=authority, is_authority=True, valid_days=(-1, 5))
    leaf = issue_certificate(tmp_path, "leaf", issuer=intermediate, rsa_bits=2048)
    (tmp_path / "all.pem").write_text("\ufeff" + leaf.key_path.read_text() + leaf.path.read_text(), newline="\r\n")
    server = fleet.add_server("home", make_tenant("carts", "16MiB", tls_certificate_file="all.pem",
                                                  tls_key_file="all.pem"))
    fleet.start()
    assert get_common_name(open_connection(server, client_context)) == "leaf"
    assert server.get_metric("tenant_certificate_expiry_seconds", "carts") == pytest.approx(
        time.time() + 5 * 86400, abs=3600)


def test_only_clients_of_the_trusted_authority_are_admitted(start_tls_server, tmp_path, authority, tls_version):
    trusted = issue_certificate(tmp_path, "trusted", issuer=authority, is_authority=True)
    server = start_tls_server(tls_client_ca_file=str(trusted.path))
    refused_clients = [None, issue_certificate(tmp_path, "self-signed"),
                       issue_certificate(tmp_path, "of-the-root", issuer=authority),
                       issue_certificate(tmp_path, "expired", issuer=trusted, valid_days=(-9, -2))]
    for client in refused_clients:
        assert is_refused(server, make_client_context(authority, client, tls_version))
    wait_until(lambda: "certificate has expired" in server.read_log(), "the cause in the log")
    client = issue_certificate(tmp_path, "client", issuer=trusted)
    assert not is_refused(server, make_client_context(authority, client, tls_version))


def list_announced_authorities(server, client):
    output = subprocess.run(["openssl", "s_client", "-connect", "%s:%d" % server.get_endpoint("carts"), "-cert",
                             client.path, "-key", client.key_path], input="", capture_output=True, text=True).stdout
    assert "Requested Signature Algorithms" in output, output
    return re.findall(r"^CN ?= ?(.*)$", output, re.MULTILINE)


def test_certificate_request_names_the_authorities(start_tls_server, tmp_path, authority):
    """A client with several certificates selects one by its issuer."""
    pinned = issue_certificate(tmp_path, "pinned", issuer=issue_certificate(tmp_path, "issuer", is_authority=True))
    (tmp_path / "clients.pem").write_bytes(authority.path.read_bytes() + pinned.path.read_bytes())
    server = start_tls_server(tls_client_ca_file="clients.pem")
    assert list_announced_authorities(server, pinned) == ["authority", "issuer"]

    # These names exceed what a CertificateRequest can hold.
    long_named = issue_certificate(tmp_path, "n" * 64, is_authority=True)
    (tmp_path / "clients.pem").write_bytes(long_named.path.read_bytes() * 900 + pinned.path.read_bytes())
    server.apply_config()
    assert list_announced_authorities(server, pinned) == []
    assert not is_refused(server, make_client_context(authority, pinned))


def test_session_resumes_after_an_upgrade(start_tls_server, tmp_path, authority, tls_version):
    server = start_tls_server(tls_client_ca_file=str(authority.path))
    context = make_client_context(authority, issue_certificate(tmp_path, "client", issuer=authority), tls_version)
    session = open_connection(server, context).socket.session
    upgrade_server(server)
    assert open_connection(server, context, session).socket.session_reused


def test_session_resumes_after_a_move_unless_the_certificate_differs(fleet, tmp_path, authority, server_certificate,
                                                                     client_context):
    source = add_server(fleet, "source", make_tenant("carts", "16MiB", **server_certificate.get_tenant_keys()))
    destination = add_server(fleet, "destination")
    fleet.start()
    session = open_connection(source, client_context).socket.session
    for endpoint in (move_tenant("carts", source, destination), source.get_endpoint("carts")):
        assert TextConnection(endpoint, tls=client_context, tls_session=session).socket.session_reused

    issue_certificate(tmp_path, "server", issuer=authority)
    source.apply_config()
    move_tenant("carts", destination, source)
    assert not open_connection(source, client_context, session).socket.session_reused


def test_session_resumes_only_at_its_tenant(start_tls_server, server_certificate, client_context):
    server = start_tls_server()
    first = open_connection(server, client_context)
    server.get_tenant_config("carts")["allow_flush"] = False
    server.config["tenant"].append(make_tenant("other", "16MiB", **server_certificate.get_tenant_keys()))
    server.apply_config()
    assert open_connection(server, client_context, first.socket.session).socket.session_reused
    other = TextConnection(server.get_endpoint("other"), tls=client_context, tls_session=first.socket.session)
    assert not other.socket.session_reused
    assert server.get_metric("tenant_tls_resumptions_total", "carts") == 1


def test_session_does_not_outlast_its_client_certificate(start_tls_server, tmp_path, authority, tls_version):
    server = start_tls_server(tls_client_ca_file=str(authority.path))
    client = issue_certificate(tmp_path, "client", issuer=authority, valid_days=(-1, 10 / 86400))
    expiry_time = time.time() + 10
    context = make_client_context(authority, client, tls_version)
    connection = open_connection(server, context)
    time.sleep(max(expiry_time + 1.1 - time.time(), 0))
    assert is_refused(server, context, connection.socket.session)


def test_session_does_not_outlast_its_authority(start_tls_server, tmp_path, authority, tls_version):
    server = start_tls_server(tls_client_ca_file=str(authority.path))
    intermediate = issue_certificate(tmp_path, "issuer", authority, is_authority=True, valid_days=(-1, 10 / 86400))
    expiry_time = time.time() + 10
    context = make_client_context(authority, issue_certificate(tmp_path, "client", intermediate), tls_version)
    connection = open_connection(server, context, open_connection(server, context).socket.session)
    assert connection.socket.session_reused
    time.sleep(max(expiry_time + 1.1 - time.time(), 0))
    assert is_refused(server, context, connection.socket.session)


def test_reload_replaces_the_certificate_and_keeps_connections(start_tls_server, tmp_path, authority, client_context):
    server = start_tls_server()
    old_connection = open_connection(server, client_context)
    renewed = issue_certificate(tmp_path, "renewed", issuer=authority)
    (tmp_path / "server.pem").write_bytes(renewed.path.read_bytes())
    assert "does not match" in server.run_command("reload", expected_code=None).stderr
    assert get_common_name(open_connection(server, client_context)) == "server"
    (tmp_path / "server.key").write_bytes(renewed.key_path.read_bytes())
    assert "the certificates change" in server.run_command("reload").stdout
    assert get_common_name(open_connection(server, client_context)) == "renewed"
    assert not old_connection.is_closed()


def test_reload_closes_the_clients_of_a_removed_authority(start_tls_server, tmp_path, authority, tls_version):
    issuers = [issue_certificate(tmp_path, name, is_authority=True) for name in ("kept", "removed")]
    (tmp_path / "clients.pem").write_bytes(b"".join(issuer.path.read_bytes() for issuer in issuers))
    server = start_tls_server(tls_client_ca_file="clients.pem")
    contexts, connections = [], []
    for issuer in issuers:
        intermediate = issue_certificate(tmp_path, "intermediate", issuer=issuer, is_authority=True)
        client = issue_certificate(tmp_path, "client", issuer=intermediate)
        contexts.append(make_client_context(authority, client, tls_version))
        connections.append(open_connection(server, contexts[-1]))
        connections.append(open_connection(server, contexts[-1], connections[-1].socket.session))
        assert connections[-1].socket.session_reused
    removed_session = connections[2].socket.session
    (tmp_path / "clients.pem").write_bytes(issuers[0].path.read_bytes())
    server.apply_config()
    assert [connection.is_closed() for connection in connections] == [False, False, True, True]
    assert is_refused(server, contexts[1], removed_session)


def test_reload_that_requires_more_closes_the_connections_without_it(fleet, authority, server_certificate):
    server = fleet.add_server("home", make_tenant("carts", "16MiB"))
    fleet.start()
    plain, context = open_connection(server, None), make_client_context(authority)
    server.get_tenant_config("carts").update(server_certificate.get_tenant_keys())
    server.apply_config()
    assert plain.is_closed()
    anonymous = open_connection(server, context)
    server.get_tenant_config("carts")["tls_client_ca_file"] = str(authority.path)
    server.apply_config()
    assert anonymous.is_closed()


def test_reload_excludes_a_client_during_its_handshake(start_tls_server, authority):
    server = start_tls_server()
    context = make_client_context(authority)
    observer = open_connection(server, context)
    client = socket.create_connection(server.get_endpoint("carts"))
    wait_until(lambda: observer.get_statistic("curr_connections") == 2, "the accept")
    server.get_tenant_config("carts")["allow"] = ["192.0.2.0/24"]
    server.apply_config()
    with pytest.raises(OSError), context.wrap_socket(client, server_hostname="localhost") as secured:
        secured.sendall(b"version\r\n")
        if secured.recv(100) == b"":
            raise ConnectionResetError


def test_hotkeys_verifies_the_server_and_presents_a_certificate(start_tls_server, tmp_path, authority):
    server = start_tls_server(tls_client_ca_file=str(authority.path))
    client = issue_certificate(tmp_path, "client", issuer=authority)
    identity = ["--tls-certificate-file", client.path, "--tls-key-file", client.key_path]
    for options, cause in [([], "pass --tls-ca-file"), (["--tls-ca-file", client.key_path], "cannot load"),
                           (["--tls-ca-file", client.path, *identity], "TLS: unable to"),
                           (["--tls-ca-file", authority.path, "--tls-server-name", "other", *identity], "mismatch")]:
        assert cause in server.run_command("hotkeys", "carts", *options, expected_code=2).stderr
    assert "No key" in server.run_command("hotkeys", "carts", "--tls-ca-file", authority.path, *identity).stdout
