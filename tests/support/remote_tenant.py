"""A tenant whose data is mostly in pages leased from another server."""

import itertools

from support.fleet import Fleet, Table, make_tenant
from support.processes import wait_until
from support.values import make_incompressible_value

MIB = 1 << 20
SIZE_MIB = 8
REMOTE_MIB = 24
FILLER_BYTES = 8000
FILLER_BATCH_COUNT = 32
FILLER_CONNECTION_COUNT = 4


class RemoteTenant:
    """Adds two servers to `fleet` and starts it. `tenant_keys` add to the tenant's table.

    A key of `trading` that is None gets the server's default.
    """

    def __init__(self, fleet: Fleet, name: str = "shop", trading: Table | None = None, **tenant_keys: object) -> None:
        self.name = name
        self._fleet = fleet
        # A read timeout is a miss. This one is long enough for a sanitizer build on a busy machine.
        trading = {"read_timeout": "10s", **(trading or {})}
        self.server = fleet.add_server(f"{name}-home", make_tenant(name, f"{SIZE_MIB}MiB", **tenant_keys),
                                       trading={key: value for key, value in trading.items() if value is not None})
        self.lender = fleet.add_server(f"{name}-lender", make_tenant("archive", "256MiB", floor="8MiB"))
        self.endpoint = self.server.get_endpoint(name)
        self._filler_indexes = itertools.count()
        fleet.start()
        self.server.run_command("reserve", name, f"{SIZE_MIB + REMOTE_MIB}MiB", "--for", "1h")
        wait_until(lambda: self.server.get_tenant_status(name)["remote_pages"] >= REMOTE_MIB, "remote pages")

    def get_remote_hit_count(self) -> int:
        return int(self.server.get_metric("tenant_remote_hits_total", self.name))

    def _get_unwritten_page_count(self) -> float:
        """Returns the pages that the tenant has packed for demotion, minus the fleet's page writes."""
        packed_count = self.server.get_metric("tenant_demoted_bytes_total", self.name) / MIB
        servers = self._fleet.get_running_servers()
        return packed_count - sum(server.get_metric("page_server_written_bytes_total") for server in servers) / MIB

    def demote_items(self) -> None:
        """Writes filler until the items stored so far have left local memory for leased pages."""
        initial_count = self._get_unwritten_page_count()
        # Each worker fills a page of its own, which is demoted only once it is full.
        clients = [self.server.connect(self.name) for _ in range(FILLER_CONNECTION_COUNT)]
        for index in range(3 * SIZE_MIB * MIB // (2 * FILLER_BATCH_COUNT * FILLER_BYTES)):
            keys = [f"filler:{next(self._filler_indexes)}" for _ in range(FILLER_BATCH_COUNT)]
            batch = {key: make_incompressible_value(key, FILLER_BYTES) for key in keys}
            assert clients[index % len(clients)].set_many(batch) == []
            # A cache that outruns its page transfers evicts instead of demoting.
            wait_until(lambda: self._get_unwritten_page_count() < initial_count + 1, "page uploads")
        for client in clients:
            client.close()

    def store_remote_items(self) -> dict[str, bytes]:
        """Stores and demotes about half of the tenant's size in items, and returns them."""
        items = {f"remote:{index}": make_incompressible_value(str(index), 4000) for index in range(1000)}
        assert self.server.connect(self.name).set_many(items) == []
        self.demote_items()
        return items
