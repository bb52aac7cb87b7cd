"""The fleet and the load that the fault tests and the campaign share."""

from pathlib import Path

from faults.fault_fleet import FaultFleet
from faults.history_run import HistoryRun

KEY_COUNT = 30_000
MAX_VALUE_PAGES = 10  # Half of a tenant that a reload has halved.
APPEND_BYTES = 4096  # The largest value can grow by this much.


class RacingFleet(FaultFleet):
    """Three tenants need about ten times their size, and any two of the three lenders can supply that."""

    def __init__(self, directory: Path, lease_term_seconds: float, page_bytes: int = 32 * 1024,
                 **trading: object) -> None:
        super().__init__(directory, page_bytes, lease_term=f"{lease_term_seconds}s", **trading)
        value_limit = {"max_value_size": self.format_pages(MAX_VALUE_PAGES)}
        self.borrowers = [self.add_proxied_server(*(self.make_tenant(name, 40, 24) | value_limit for name in names))
                          for names in (["carts", "search"], ["carts"])]
        self.lenders = [self.add_proxied_server(self.make_tenant("idle", 900, 100)) for _ in range(3)]
        self.seeds = self.lenders[:2]
        self.endpoints = [tenant["listen"] for server in self.borrowers for tenant in server.config["tenant"]]

    def __enter__(self) -> "RacingFleet":
        return self

    def start_clients(self, **options: object) -> HistoryRun:
        max_value_bytes = MAX_VALUE_PAGES * self.page_bytes
        defaults = {"keys": KEY_COUNT, "large_value_bytes": max_value_bytes - APPEND_BYTES,
                    "large_value_percent": 0.5, "oversized_bytes": max_value_bytes + 1, "lender_outages": True,
                    "abandon_timeout": "20ms"}
        return HistoryRun(*self.endpoints, **(defaults | options))
