"""Injects random overlapping faults under racing clients for a given time."""

import argparse
import random
import statistics
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from faults import injections
from faults.history_run import HistoryRun
from faults.racing_fleet import RacingFleet
from support.fleet import Server

# Of the lease term. With the default, a lease expires after 1.4 to 1.6, and its session after 1.7 to 1.9.
FAULT_DURATIONS = [0.02, 0.1, 0.3, 0.9, 1.1, 1.6, 1.8, 2.4]


def choose_faults(fleet: RacingFleet, generator: random.Random) -> list[tuple[injections.Injection, Server]]:
    if generator.random() < 0.04:
        return [(injections.kill_all_seeds, fleet.seeds[0])]
    lender_injections = [*injections.SERVER_INJECTIONS, injections.surge_tenant]
    return [(generator.choice(lender_injections if server in fleet.lenders else injections.SERVER_INJECTIONS), server)
            for server in generator.sample(fleet.servers, generator.choice([1, 1, 2, 3]))]


def run_round(fleet: RacingFleet, history: HistoryRun, generator: random.Random, lease_term_seconds: float) -> float:
    """Returns the seconds from healing until ownership is exact."""
    start_time = time.monotonic()
    home_processes = [server.process for server in fleet.borrowers]
    faults = choose_faults(fleet, generator)
    seconds = generator.choice(FAULT_DURATIONS) * lease_term_seconds
    print(f"{seconds:4.1f} s of", *(f"{inject.__name__}({server.name})" for inject, server in faults), flush=True)
    with ExitStack() as stack:
        for inject, server in faults:
            stack.enter_context(inject(fleet, server))
        time.sleep(seconds)
    recovery_seconds = fleet.measure_recovery()
    time.sleep(generator.uniform(0, 2))
    if home_processes == [server.process for server in fleet.borrowers]:
        failure_count = history.get_window(start_time).counts["failed_connections"]
        assert failure_count == 0, f"{failure_count} connections failed, although no home server was restarted"
    else:
        history.wait_for_count("operations", 1)  # The report of this round's failed connections.
    return recovery_seconds


def print_summary(fleet: RacingFleet, history: HistoryRun, recovery_seconds: list[float]) -> None:
    window = history.get_window()
    print(f"No violation in {window.counts['operations']:,} operations, {len(recovery_seconds)} rounds of faults "
          f"and {fleet.ledger_checker.snapshot_count:,} ledger snapshots")
    print(f"Hit ratio {window.get_hit_ratio():.1%}; remote share of hits {window.get_remote_share():.1%}")
    print(f"{window.counts['abandoned_writes']:,} abandoned writes")
    print(f"Ownership exact after healing: median {statistics.median(recovery_seconds):.2f} s, "
          f"maximum {max(recovery_seconds):.2f} s")
    print(dict(window.counts))


def run_campaign() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--minutes", type=float, default=10, help="no round of faults starts after this time")
    parser.add_argument("--seed", type=int, default=1, help="seed of the faults and the requests")
    parser.add_argument("--lease-term", type=float, default=5, help="in seconds")
    parser.add_argument("--page-kib", type=int, default=32, choices=[32, 64, 128, 256, 512, 1024],
                        help="page size; values have up to 10 pages; 1024 needs 3 GiB of memory")
    parser.add_argument("--compressible", action="store_true", help="write text whose vocabulary changes every 10 s")
    parser.add_argument("--miss-wait", default="0s", help="miss_wait of the first tenant")
    parser.add_argument("--idle-seconds", type=float, default=0,
                        help="the clients pause before each round; 3 lets the tenants make replicas")
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    directory = Path(tempfile.mkdtemp(prefix="memtide-campaign-"))
    print(f"Server logs are in {directory}")
    recovery_seconds: list[float] = []
    with RacingFleet(directory, arguments.lease_term, arguments.page_kib * 1024) as fleet:
        fleet.borrowers[0].config["tenant"][0]["miss_wait"] = arguments.miss_wait
        fleet.start()
        with fleet.start_clients(seed=arguments.seed, pipeline=48, flush_interval="20s",
                                 report_interval="250ms", meta_flags_percent=20,
                                 drift_interval="10s" if arguments.compressible else "0s") as history:
            history.wait_for_count("server_memtide_remote_hits", 10_000)
            counts = history.get_window().counts
            deadline = time.monotonic() + 60 * arguments.minutes
            while not recovery_seconds or (time.monotonic() < deadline and not counts["violations"]):
                with history.pause_clients():
                    time.sleep(arguments.idle_seconds)
                recovery_seconds.append(run_round(fleet, history, generator, arguments.lease_term))
                counts = history.get_window().counts
                print(f"    exact after {recovery_seconds[-1]:.2f} s; {counts['operations']:,} operations")
    print_summary(fleet, history, recovery_seconds)


if __name__ == "__main__":
    run_campaign()
