"""`memtide hotkeys`."""

import base64
import itertools
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.fleet import make_tenant
from support.text_connection import TextConnection, format_store


def run_under_load(server, send_requests, *arguments):
    with ThreadPoolExecutor() as executor:
        result = executor.submit(server.run_command, "hotkeys", "shop", *arguments)
        while not result.done():
            send_requests()
        return result.result().stdout


def test_names_the_hot_key_and_its_shard(fleet):
    first, second = (fleet.add_server(name, make_tenant("shop", "8MiB"), make_tenant("other", "8MiB")) for name in "ab")
    fleet.start()
    connection, other_client = TextConnection(second.get_endpoint("shop")), second.connect("other")
    cold_client, indexes = second.connect("shop"), itertools.count()

    def send_requests():
        assert connection.send_request(b"mg %s b\r\n" % base64.b64encode(b"hot %\r\n\xff")).startswith(b"EN")
        cold_client.get_many([f"cold:{next(indexes)}" for _ in range(3)])
        other_client.get("foreign")

    hottest, *others = json.loads(run_under_load(first, send_requests, "--json"))["keys"]
    assert (hottest["key"], hottest["node"]) == ("hot%20%25%0D%0A%FF", "b")
    assert 0.15 < hottest["share_of_shard"] < 0.35
    assert all(entry["key"].startswith("cold:") for entry in others)
    assert 'no running server has the tenant "shpo"' in first.run_command("hotkeys", "shpo", expected_code=2).stderr


@pytest.mark.own_network
def test_does_not_ask_this_machine_for_a_loopback_shard_of_another(fleet):
    """Address translation gives the server an admin address that is not local."""
    server = fleet.add_server("a", make_tenant("shop", "8MiB"), node={"admin_advertise": "192.0.2.7:7401"})
    entry = fleet.add_server("b", make_tenant("other", "8MiB"))
    fleet.start()
    subprocess.run(["ip", "route", "add", "192.0.2.7", "dev", "lo", "src", "127.0.0.1"], check=True)
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=(
        "table ip translation {\nchain output {\ntype nat hook output priority -100\n"
        f"ip daddr 192.0.2.7 tcp dport 7401 dnat to {server.admin_address}\n}}\n}}\n"))
    assert "run this command on that server" in entry.run_command("hotkeys", "shop", expected_code=2).stderr


def test_shows_keys_only_to_those_who_may_read_the_tenant(fleet):
    passwords, wrong_passwords = fleet.directory / "passwords", fleet.directory / "wrong"
    passwords.write_text("alice:secret\n")
    wrong_passwords.write_text("alice:other\n")
    server = fleet.add_server("a", make_tenant("shop", "8MiB", password_file="passwords"), make_tenant("open", "8MiB"),
                              make_tenant("closed", "8MiB", allow=["10.0.0.0/8"]))
    fleet.start()
    connection = TextConnection(server.get_endpoint("shop"))
    assert connection.send_request(format_store(b"auth", b"alice secret")) == b"STORED"
    output = run_under_load(server, lambda: connection.get_value(b"private"), "--password-file", passwords)
    assert output.splitlines()[1].split()[::3] == ["private", "100.0%"]
    for arguments, message in [(["shop"], "requires a password"), (["closed"], "a at 127.0.0.1"),
                               (["shop", "--password-file", wrong_passwords], "authentication failure")]:
        result = server.run_command("hotkeys", *arguments, expected_code=2)
        assert result.stdout == "" and message in result.stderr
    assert server.run_command("hotkeys", "open", "--password-file", passwords).stdout == "No key stands out.\n"
    assert server.connect("open").get("auth") is None
