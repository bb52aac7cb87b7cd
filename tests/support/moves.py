"""Moves tenants between the servers of a Fleet."""

import json

from support.fleet import Fleet, Server, Table, make_tenant, split_address

# A move waits a quarter of the lease term for its destination, and a read timeout is a miss.
TRADING = {"lease_term": "20s", "read_timeout": "10s"}


def add_server(fleet: Fleet, name: str, *tenants: Table, **node_keys: object) -> Server:
    return fleet.add_server(name, *tenants, node=node_keys, trading=TRADING)


def start_pair(fleet: Fleet, **tenant_keys: object) -> tuple[Server, Server]:
    """Returns server a with the tenant carts, and the empty server b."""
    source = add_server(fleet, "a", make_tenant("carts", "32MiB", **tenant_keys))
    destination = add_server(fleet, "b")
    fleet.start()
    return source, destination


def count_forwarded_connections(server: Server) -> int:
    return sum(shard["forwarded_connections"] for shard in server.get_status()["moved_shards"])


def move_tenant(tenant: str, source: Server, destination: Server, *options: str) -> tuple[str, int]:
    """Returns the tenant's new endpoint."""
    output = source.run_command("move", tenant, "--from", source.name, "--to", destination.name, "--json", *options)
    return split_address(json.loads(output.stdout)["listen"])


def get_endpoints(server: Server, tenant: str) -> dict[str, tuple[str, int]]:
    """Returns the endpoint of each shard, by its name."""
    rows = json.loads(server.run_command("endpoints", tenant, "--json").stdout)["endpoints"]
    return {row["shard"]: split_address(row["address"]) for row in rows}


def list_tenants(server: Server) -> list[str]:
    return sorted(tenant["name"] for tenant in server.get_status()["tenants"])
