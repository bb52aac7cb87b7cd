"""Measures the loss of a lender or a rack on several machines. Run it on each, with the same other arguments.

Machines with an even index borrow, and the others lend. Each four form a rack. The victims are the last machine,
or its rack. Each surviving borrower prints one line.
"""

import argparse
import signal
import tempfile
import time
from pathlib import Path

from faults.history_run import format_latencies
from replicas.measurements import TENANT, count_lost_items, get_worst_miss_share, start_reads
from support.fleet import Fleet, Server, make_tenant
from support.processes import wait_until

MACHINES_PER_RACK = 4
PEER_PORT = 7400
ADMIN_PORT = 7401
VALUE_BYTES = 4000
KEY_COUNT = 600_000  # 2.3 GiB, in a tenant of 1 GiB. They are loaded at --rate.
CLIENT_COUNT = 32  # Each has one batch in flight, and must keep up at a round trip of several milliseconds.
FAULT_SECONDS = 15  # Leases expire after 8 s.


def add_server(fleet: Fleet, arguments: argparse.Namespace) -> Server:
    host = arguments.hosts[arguments.index]
    tenant = (make_tenant(TENANT, "1GiB", floor="1GiB", compression="off", replicas=arguments.replicas)
              if arguments.index % 2 == 0 else make_tenant("idle", "7GiB", floor="64MiB"))
    return fleet.add_server(host, tenant, node={
        "peer_listen": f"0.0.0.0:{PEER_PORT}", "peer_advertise": f"{host}:{PEER_PORT}",
        # `memtide reserve` reads the lenders' status.
        "admin_listen": f"0.0.0.0:{ADMIN_PORT}", "admin_advertise": f"{host}:{ADMIN_PORT}",
        "seeds": [f"{seed}:{PEER_PORT}" for seed in arguments.hosts[:2]],
        "rack": f"rack-{arguments.index // MACHINES_PER_RACK}", "cluster_key_file": str(arguments.key_file.resolve())})


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def measure_borrower(server: Server, arguments: argparse.Namespace) -> None:
    with start_reads(server, KEY_COUNT, VALUE_BYTES, rate=arguments.rate, clients=CLIENT_COUNT, pipeline=16) as history:
        sleep_until(arguments.fault_at - 1)
        tenant, lost_count = server.get_tenant_status(TENANT), count_lost_items(server)
        start_time = time.monotonic()
        sleep_until(arguments.fault_at + FAULT_SECONDS)
        before, after = history.get_window(start_time - 5, start_time), history.get_window(start_time)
        print(f"{server.name}: {tenant['remote_pages']} remote and {tenant['replica_pages']} replica pages, "
              f"rack_survival_share {tenant['rack_survival_share']:.4f}; {after.counts['hits']:,} hits; "
              f"misses {1 - before.get_hit_ratio():.3%} before, {get_worst_miss_share(history, start_time):.3%} in "
              f"the worst second; {(count_lost_items(server) - lost_count) / KEY_COUNT:.3%} of the items lost; "
              f"get p50 / p99 / p99.9 / max {format_latencies(before.get_latencies_us)} ms before, "
              f"{format_latencies(after.get_latencies_us)} ms after")


def run_machine() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", nargs="+", required=True, help="of all machines, in order")
    parser.add_argument("--index", type=int, required=True, help="of this machine, from 0")
    parser.add_argument("--key-file", type=Path, required=True, help="the cluster key")
    parser.add_argument("--fault-at", type=float, required=True, help="Unix time, at least 90 s ahead")
    parser.add_argument("--fault", choices=["crash", "freeze", "external"], default="crash",
                        help="external: the operator cuts the victims off at that time")
    parser.add_argument("--rack", action="store_true", help="the victims are a whole rack")
    parser.add_argument("--replicas", choices=["auto", "off"], default="auto")
    parser.add_argument("--rate", type=float, default=20_000, help="requests per second of each borrower")
    arguments = parser.parse_args()
    is_victim = arguments.index >= len(arguments.hosts) - (MACHINES_PER_RACK if arguments.rack else 1)
    with tempfile.TemporaryDirectory() as directory, Fleet(Path(directory), prints_logs=False) as fleet:
        server = add_server(fleet, arguments)
        server.start()
        wait_until(lambda: server.get_status()["member_count"] == len(arguments.hosts), "all members")
        if arguments.index % 2 == 0:
            time.sleep(3)  # For the lenders' offers.
            server.run_command("reserve", "--node", server.name, TENANT, "2700MiB", "--for", "1h")
            if not is_victim:
                measure_borrower(server, arguments)
        sleep_until(arguments.fault_at)
        if is_victim and arguments.fault != "external":
            server.send_signal(signal.SIGKILL if arguments.fault == "crash" else signal.SIGSTOP)
        sleep_until(arguments.fault_at + FAULT_SECONDS + 3)
        if server.is_running():
            server.kill()


if __name__ == "__main__":
    run_machine()
