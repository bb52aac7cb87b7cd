"""Kills, pauses or cuts off a move's source or destination at random points, under the history checker."""

import argparse
import itertools
import json
import random
import tempfile
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path

from faults import injections
from faults.fault_fleet import FaultFleet, get_first_endpoint
from faults.fault_proxy import UNKNOWN_SERVER, Link
from faults.history_run import HistoryRun
from support.fleet import Server, Table
from support.processes import wait_until

TENANT = "carts"
LINK_DELAY_MS = 3  # Stretches the steps around the commit.
MAX_COPY_FAULT_DELAY_SECONDS = 0.2  # From the command's start.
MAX_COMMIT_FAULT_DELAY_SECONDS = 0.1  # From the source's record of the departure.
MAX_VALUE_BYTES = 300_000


class MovingFleet(FaultFleet):
    """The tenant needs several times its size, and also borrows from its later homes. Clients use its first address."""

    def __init__(self, directory: Path, lease_term_seconds: float) -> None:
        super().__init__(directory, 32 * 1024, lease_term=f"{lease_term_seconds}s", read_timeout="10s")
        self.is_transparent = True
        tenant = self.make_tenant(TENANT, 40, 24) | {"max_value_size": f"{MAX_VALUE_BYTES + 4096}B"}
        self.add_proxied_server(tenant)
        self.add_proxied_server(self.make_tenant("idle", 60, 24))
        self.add_proxied_server(self.make_tenant("idle", 60, 24))
        self.homes = list(self.servers)
        # Another process could take a port that the destination chose, while that server is killed.
        self._addresses = {server: self.reserve_address() for server in self.homes[1:]}
        self.add_proxied_server(self.make_tenant("idle", 400, 24))

    def __enter__(self) -> "MovingFleet":
        return self

    def start_clients(self, **options: object) -> HistoryRun:
        return HistoryRun(get_first_endpoint(self.servers[0]), preload=True, clients=2, keys=10_000, rate=4000,
                          large_value_bytes=MAX_VALUE_BYTES, large_value_percent=0.2, lender_outages=True,
                          abandon_timeout="20ms", **options)

    def get_inbound_links(self, *servers: Server) -> list[Link]:
        """Both directions of the connections that `servers` accept."""
        indexes = [self.servers.index(server) for server in servers]
        return [link for index in indexes for link in [(UNKNOWN_SERVER, index), (index, UNKNOWN_SERVER)]]

    def wait_for_home(self) -> Server:
        """Waits until no server is in a move. Exactly one must then have the tenant."""
        wait_until(lambda: not any(server.get_status()["moves"] for server in self.servers), "the end of the move")
        homes = [server for server in self.servers for tenant in server.get_status()["tenants"]
                 if tenant["name"] == TENANT and tenant.get("serving")]
        assert len(homes) == 1, f"the tenant is on {[server.name for server in homes]}"
        return homes[0]

    def try_move(self, source: Server, destination: Server) -> Table | None:
        options = ["--listen", self._addresses[destination]] if destination in self._addresses else []
        result = source.run_command("move", TENANT, "--to", destination.name, "--json", *options, expected_code=None)
        return dict(json.loads(result.stdout)) if result.returncode == 0 else None


def read_placements(server: Server) -> bytes:
    path = server.config_path.with_suffix(".placement.json")
    return path.read_bytes() if path.exists() else b""


def wait_for_departure(source: Server, previous_placements: bytes, command: Future[Table | None]) -> None:
    while read_placements(source) == previous_placements and not command.done():
        time.sleep(0.001)


def inject_fault(fleet: MovingFleet, name: str, target: Server, peer: Server) -> AbstractContextManager[None]:
    if name == "cut":
        links = fleet.get_inbound_links(target, peer) + fleet.get_links_from(target) + fleet.get_links_to(target)
        return fleet.proxy.inject_fault(links, is_blocked=True)
    return injections.kill_server(fleet, target) if name == "kill" else fleet.pause_server(target)


def run_interrupted_moves(directory: Path, round_count: int, seed: int, max_fault_seconds: float) -> Counter[str]:
    """Any six rounds in a row have each fault on each side. Returns the counts of the history and of the moves."""
    generator = random.Random(seed)
    cases = itertools.cycle(itertools.product(["kill", "pause", "cut"], [False, True]))
    counts: Counter[str] = Counter()
    with MovingFleet(directory, lease_term_seconds=4) as fleet, ThreadPoolExecutor() as executor:
        fleet.start()
        with fleet.start_clients(seed=seed) as history:
            for fault_name, affects_source in itertools.islice(cases, round_count):
                source = fleet.wait_for_home()
                history.wait_for_count("server_memtide_remote_hits", 20)
                destination = generator.choice([server for server in fleet.homes if server != source])
                placements = read_placements(source)
                with fleet.proxy.inject_fault(fleet.get_inbound_links(destination), delay_ms=LINK_DELAY_MS):
                    command = executor.submit(fleet.try_move, source, destination)
                    if generator.random() < 0.25:
                        time.sleep(generator.uniform(0, MAX_COPY_FAULT_DELAY_SECONDS))
                    else:
                        wait_for_departure(source, placements, command)
                        time.sleep(generator.uniform(0, MAX_COMMIT_FAULT_DELAY_SECONDS))
                    with inject_fault(fleet, fault_name, *[source, destination][::1 if affects_source else -1]):
                        time.sleep(generator.uniform(0, max_fault_seconds))
                    has_succeeded = command.result() is not None
                has_moved = fleet.wait_for_home() == destination
                assert has_moved or not has_succeeded
                outcome = "finished" if has_succeeded else "unconfirmed" if has_moved else "aborted"
                counts[f"{outcome}_moves"] += 1
                fleet.wait_until_joined()
            history.wait_for_count("server_memtide_remote_hits", 20)
        fleet.measure_recovery()
    return counts + history.get_window().counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=120)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--max-fault-seconds", type=float, default=2, help="A pause of 1 s aborts a move")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        counts = run_interrupted_moves(Path(directory), arguments.rounds, arguments.seed, arguments.max_fault_seconds)
    print(dict(counts))


if __name__ == "__main__":
    main()
