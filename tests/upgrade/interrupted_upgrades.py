"""Kills, pauses or cuts off a server or its peer at random points of upgrades, under the history checker."""

import argparse
import itertools
import random
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults import injections
from faults.racing_fleet import RacingFleet
from support.fleet import Server
from support.processes import wait_until

MAX_FAULT_DELAY_SECONDS = 0.12  # About as long as the command takes in a release build.
FAULT_SECONDS = 0.2
FAULTS = [injections.kill_server, injections.pause_server, injections.block_both_ways]


def try_upgrade(server: Server) -> bool:
    return server.run_command("upgrade", expected_code=None).returncode == 0


def run_interrupted_upgrades(directory: Path, round_count: int, seed: int) -> Counter[str]:
    """Any six rounds in a row have each fault on each side. Returns the counts of the history and of the upgrades."""
    generator = random.Random(seed)
    cases = itertools.cycle(itertools.product([False, True], FAULTS))
    counts: Counter[str] = Counter()
    with RacingFleet(directory, lease_term_seconds=5, read_timeout="10s") as fleet, ThreadPoolExecutor() as executor:
        fleet.start()
        with fleet.start_clients(preload=True, clients=2, seed=seed) as history:
            for affects_peer, inject_fault in itertools.islice(cases, round_count):
                history.wait_for_count("server_memtide_remote_hits", 200)
                lender = max(fleet.lenders, key=lambda server: server.get_status()["lent_pages"])
                upgraded, peer = generator.sample([generator.choice(fleet.borrowers), lender], 2)
                command = executor.submit(try_upgrade, upgraded)
                time.sleep(generator.uniform(0, MAX_FAULT_DELAY_SECONDS))
                with inject_fault(fleet, peer if affects_peer else upgraded):
                    time.sleep(FAULT_SECONDS)
                counts["finished_upgrades" if command.result() else "interrupted_upgrades"] += 1
            for server in fleet.servers:  # A stall can make a validation time out.
                wait_until(lambda: try_upgrade(server), f"the upgrade of {server.name}")
            history.wait_for_count("server_memtide_remote_hits", 200)
        fleet.measure_recovery()
    return counts + history.get_window().counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=120)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        print(dict(run_interrupted_upgrades(Path(directory), arguments.rounds, arguments.seed)))


if __name__ == "__main__":
    main()
