"""A tenant's Unix socket: its file, its users, and reloads."""

import os
import signal
import socket
import stat
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from pymemcache.client.base import Client

from support.fleet import TIMEOUT_SECONDS, make_tenant
from support.processes import run_memtide, wait_until
from support.text_connection import TextConnection, format_store


@pytest.fixture
def path():
    """The paths of pytest can exceed the limit of 107 bytes."""
    with tempfile.TemporaryDirectory() as directory:
        yield Path(directory) / "carts.sock"


@pytest.fixture
def server(fleet, path):
    home = fleet.add_server("home", make_tenant("carts", "16MiB", unix_socket=str(path)), make_tenant("other", "16MiB"))
    fleet.start()
    return home


def test_socket_serves_the_tenant_and_is_removed_at_exit(server, path):
    value = os.urandom(900_000)
    client = Client(str(path), default_noreply=False)
    assert client.set("key", value) and client.get("key") == value
    assert server.connect("carts").get("key") == value
    assert f"unix:{path}".encode() in client.stats("conns").values()
    assert stat.S_IMODE(path.stat().st_mode) == 0o660
    server.stop()
    assert not path.exists()


def test_restart_replaces_a_stale_file(server, path):
    server.kill()
    assert path.is_socket()
    server.start()
    assert not TextConnection(str(path)).is_closed()


def test_reload_replaces_no_live_socket_and_no_other_file(server, path):
    live_path, file_path = path.with_name("live"), path.with_name("file")
    file_path.write_text("data")
    with socket.socket(socket.AF_UNIX) as live:
        live.bind(str(live_path))
        live.listen()
        for other_path, cause in [(live_path, "another process listens"), (file_path, "is not a socket"),
                                  (path.with_name("absent") / "socket", "No such file"), (path, "already has"),
                                  ("/" + "x" * 107, "limit of 107")]:
            server.get_tenant_config("other")["unix_socket"] = str(other_path)
            server.write_config()
            result = server.run_command("reload", expected_code=None)
            assert result.returncode != 0 and cause in result.stderr
    assert file_path.read_text() == "data" and live_path.is_socket()


def test_reload_changes_the_mode_and_restores_a_deleted_file(server, path):
    connection = TextConnection(str(path))
    path.unlink()
    server.get_tenant_config("carts")["unix_socket_mode"] = "0600"
    server.write_config()
    server.run_command("reload", "--dry-run")
    assert not path.exists()
    server.apply_config()
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert not connection.is_closed() and not TextConnection(str(path)).is_closed()
    server.get_tenant_config("carts")["unix_socket_mode"] = 0o660
    server.write_config()
    assert "octal digits in quotes" in run_memtide("check-config", server.config_path, expected_code=2).stderr


def test_reload_moves_the_socket_to_another_tenant_and_removes_it(server, path):
    connection = TextConnection(str(path))
    assert server.connect("other").set("key", b"other")
    server.get_tenant_config("other")["unix_socket"] = server.get_tenant_config("carts").pop("unix_socket")
    server.apply_config()
    assert connection.is_closed()
    connection = TextConnection(str(path))
    assert connection.get_value(b"key") == b"other"
    del server.get_tenant_config("other")["unix_socket"]
    server.apply_config()
    assert connection.is_closed() and not path.exists()


def test_allow_list_restricts_the_socket_only_by_users(server, path):
    connection = TextConnection(str(path))
    for allow in (["192.0.2.0/24"], [f"uid:{os.getuid()}"]):
        server.get_tenant_config("carts")["allow"] = allow
        server.apply_config()
        assert not connection.is_closed()
        assert b"not in the allow list" in TextConnection(server.get_endpoint("carts")).read_line()
    server.get_tenant_config("carts")["allow"] = ["::/0", f"uid:{os.getuid() + 1}"]
    server.apply_config()
    assert connection.is_closed()
    assert b"not in the allow list" in TextConnection(str(path)).read_line()


def test_socket_needs_the_password_but_no_tls(start_tls_server, tmp_path, path):
    (tmp_path / "passwords").write_text("shop:secret\n")
    server = start_tls_server(unix_socket=str(path), password_file="passwords")
    connection = TextConnection(str(path))
    assert connection.send_request(b"get key\r\n") == b"CLIENT_ERROR unauthenticated"
    assert connection.send_request(format_store(b"login", b"shop wrong")).startswith(b"CLIENT_ERROR")
    assert f"client=uid:{os.getuid()}" in server.read_log()
    assert connection.send_request(format_store(b"login", b"shop secret")) == b"STORED"


def test_idle_timeout_applies(server, path):
    server.get_tenant_config("carts")["idle_timeout"] = "1s"
    server.apply_config()
    assert TextConnection(str(path)).read_line() == b""


def test_retry_follows_a_write_that_was_abandoned_during_a_pause(server, path):
    current = TextConnection(str(path))
    for trial in range(10):
        assert not current.is_closed()
        server.pause()
        abandoning = TextConnection(str(path))
        abandoning.send_bytes(b"mg absent q\r\n" * 2000 + format_store(b"key", b"old"))
        abandoning.close()
        time.sleep(0.02)
        current.send_bytes(format_store(b"key", b"new%d" % trial))
        server.send_signal(signal.SIGCONT)
        assert current.read_line() == b"STORED"
        wait_until(lambda: current.get_statistic("curr_connections") == 1, "the closed connection")
        assert current.get_value(b"key") == b"new%d" % trial


def test_passed_descriptors_are_closed_and_stall_no_request(server, path):
    connection = TextConnection(str(path))
    assert not connection.is_closed()
    reading_end, writing_end = socket.socketpair()
    with reading_end:
        server.pause()  # One event then reports all requests.
        with writing_end:
            for _ in range(3):
                socket.send_fds(connection.socket, [b"mn\r\n"], [writing_end.fileno()])
        server.send_signal(signal.SIGCONT)
        assert [connection.read_line() for _ in range(3)] == [b"MN"] * 3
        reading_end.settimeout(TIMEOUT_SECONDS)
        assert reading_end.recv(1) == b""


def test_client_whose_long_line_waits_for_memory_is_not_closed(fleet, path):
    """Each client sends its whole line before it reads, and the lines exceed `max_buffered`."""
    fleet.add_server("home", make_tenant("carts", "16MiB", unix_socket=str(path), max_buffered="4MiB"))
    fleet.start()
    key, key_count, client_count = b"k" * 200, 5000, 12
    observer = TextConnection(str(path))
    assert observer.send_request(format_store(key, b"v" * 400)) == b"STORED"
    reply_bytes = key_count * len(b"VALUE %s 0 400\r\n%s\r\n" % (key, b"v" * 400))

    def read_slowly(_: int) -> bytes:
        connection = TextConnection(str(path))
        connection.send_bytes(b"get%s\r\n" % ((b" " + key) * key_count))
        for _ in range(20):
            connection.read_bytes(reply_bytes // 20)
            time.sleep(0.15)
        return connection.read_line()

    with ThreadPoolExecutor(client_count) as executor:
        assert list(executor.map(read_slowly, range(client_count))) == [b"END"] * client_count
    assert observer.get_statistic("memtide_evicted_connections") == 0
