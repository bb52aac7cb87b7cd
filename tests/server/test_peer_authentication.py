"""Cluster keys between real servers."""

import random
import socket

import pytest

from support.fleet import make_tenant, split_address
from support.processes import wait_until
from support.verified_load import VerifiedLoad


@pytest.fixture
def key_files(tmp_path):
    paths = {name: tmp_path / f"{name}.key" for name in ("old", "new")}
    for name, path in paths.items():
        path.write_text(f"the {name} cluster key of this test fleet\n")
        path.chmod(0o600)
    return {name: str(path) for name, path in paths.items()}


@pytest.mark.parametrize("has_key", [True, False])
def test_server_without_the_key_cannot_join_and_is_told_why(fleet, key_files, has_key):
    member = fleet.add_server("member", make_tenant("archive", "64MiB"), node={"cluster_key_file": key_files["old"]})
    fleet.start()
    rejected = fleet.add_server("rejected", make_tenant("shop", "8MiB"),
                                node={"cluster_key_file": key_files["new"]} if has_key else {})
    rejected.start_without_seeds()
    for server in (rejected, member):
        wait_until(lambda: "different cluster keys" in server.read_log())
        assert server.get_status()["member_count"] == 1


def test_key_rotation_under_load_loses_no_lease(fleet, key_files):
    node = {"cluster_key_file": key_files["old"]}
    borrower = fleet.add_server("borrower", make_tenant("shop", "8MiB"), node=node)
    fleet.add_server("lender", make_tenant("archive", "128MiB", floor="8MiB"), node=node)
    fleet.start()
    with VerifiedLoad(borrower, "shop", working_set_mib=24):
        wait_until(lambda: borrower.get_metric("tenant_remote_hits_total", "shop") > 0)
        for step, keys in enumerate([("old", "new"), ("new",)]):
            for server in fleet.servers:
                server.config["node"].pop("secondary_cluster_key_file", None)
                server.config["node"].update(
                    zip(("cluster_key_file", "secondary_cluster_key_file"), (key_files[key] for key in keys)))
                server.reload()
                wait_until(lambda: server.read_log().count("config_reloaded") == step + 1)
                message_count = server.get_metric("control_messages_sent_total")
                wait_until(lambda: server.get_metric("control_messages_sent_total") >= message_count + 2)
    assert borrower.get_metric("lost_pages_total") == 0
    assert all("different cluster keys" not in server.read_log() for server in fleet.servers)

    fleet.add_server("new-server", make_tenant("search", "8MiB"), node={"cluster_key_file": key_files["new"]})
    fleet.start()


def test_random_bytes_on_the_peer_port_disturb_no_lease(fleet, remote_tenant):
    generator = random.Random(1)
    address = split_address(remote_tenant.lender.peer_address)
    for _ in range(100):
        payload = b"mtid" + generator.randbytes(generator.randrange(200))
        with socket.create_connection(address) as stream, socket.socket(type=socket.SOCK_DGRAM) as datagram:
            stream.sendall(payload)
            datagram.sendto(payload, address)
    items = remote_tenant.store_remote_items()
    assert remote_tenant.server.connect("shop").get_many(items).items() <= items.items()
    assert remote_tenant.get_remote_hit_count() > 0
    assert remote_tenant.server.get_metric("lost_pages_total") == 0
    assert remote_tenant.lender.read_log().count("peer_handshake_failed") < 50
    fleet.wait_until_exact()
