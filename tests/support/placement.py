"""Shows which server serves a shard, and replaces servers' state directories."""

import json
from collections.abc import Callable
from pathlib import Path

from support.fleet import Fleet, Server, Table
from support.processes import wait_until
from support.text_connection import TextConnection, format_store


def is_serving(server: Server, tenant: str) -> bool:
    return any(status["name"] == tenant and status["serving"] for status in server.get_status()["tenants"])


def get_placement_path(server: Server) -> Path:
    return server.config_path.with_suffix(".placement.json")


def restart_with_files(server: Server, backup: dict[Path, bytes]) -> None:
    """See Server.replace_state_files."""
    server.kill()
    server.replace_state_files(backup)
    server.start()


def store_value(endpoint: tuple[str, int], value: bytes) -> None:
    assert TextConnection(endpoint).send_request(format_store(b"cart", value)) == b"STORED"


def get_value(endpoint: tuple[str, int]) -> bytes | None:
    return TextConnection(endpoint).get_value(b"cart")


def wait_for_saved_move(server: Server, tenant: str, move_count: int) -> None:
    """Waits until the server has saved the commit of that move in its directory, and reports it."""
    path = server.config_path.with_suffix(".directory.json")

    def has_move(shards: list[Table]) -> bool:
        return any((shard["tenant"], shard["move_count"]) == (tenant, move_count) for shard in shards)

    wait_until(lambda: path.exists() and has_move(json.loads(path.read_text())["locations"])
               and has_move(server.get_json("/v1/shards")["moved_shards"]), f"move {move_count} at {server.name}")


def wait_for_current_members(fleet: Fleet) -> None:
    """Unlike Fleet.wait_until_joined, it does not take a restarted server's previous process for a member."""
    servers = fleet.get_running_servers()
    expected = {server.get_status()["incarnation"] for server in servers}
    wait_until(lambda: all(expected <= {member["incarnation"] for member in server.get_json("/v1/members")["members"]}
                           for server in servers), "the present members on every server")


def forget_until_unlisted(fleet: Fleet, name: str, run_forget: Callable[[Server], object]) -> None:
    """A later record of the server `name`, which gossip is still spreading, would outlast a single command."""
    def find_listing_server() -> Server | None:
        for server in fleet.get_running_servers():
            document = server.get_json("/v1/members")
            if any(member["node"] == name for member in document["members"] + document["former_members"]):
                return server
        return None

    def try_forget() -> bool:
        if server := find_listing_server():
            run_forget(server)
        return server is None and find_listing_server() is None

    wait_until(try_forget, f"the end of the records of {name}")
