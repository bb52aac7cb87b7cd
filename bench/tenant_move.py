"""Measures `memtide move` of a full tenant that borrows, under checked load. Run it with PYTHONPATH=tests.

The tenant moves between two servers. A cold start would miss each of its keys once, so the share of the sampled keys
that a move loses is its cost in database reads, relative to a cold start.
"""

import argparse
import json
import re
import tempfile
import time
from pathlib import Path

from faults.history_run import HistoryRun, get_percentile
from filled_tenant import borrow_and_fill, count_misses
from support.fleet import Fleet, Server, Table, make_tenant


def measure_move(source: Server, destination: Server, history: HistoryRun) -> Table:
    start_time = time.monotonic()
    result = json.loads(source.run_command("move", "shop", "--to", destination.name, "--json").stdout)
    seconds = time.monotonic() - start_time
    time.sleep(2)
    window = history.get_window(start_time)
    status = destination.get_tenant_status("shop")
    return {"items": result["item_count"], "copied_gb": round(result["copied_bytes"] / 1e9, 2),
            "seconds": round(seconds, 2), "copy_seconds": round(result["copy_seconds"], 2),
            "tenant_gb_per_second": round((status["local_pages"] << 20) / 1e9 / seconds, 2),
            "pause_ms": round(1000 * result["pause_seconds"]), "remote_pages": status["remote_pages"],
            "max_latency_ms": get_percentile(window.get_latencies_us + window.update_latencies_us, 100) // 1000,
            "lost_replies": window.counts["lost_replies"]}


def measure_moves(fleet: Fleet, arguments: argparse.Namespace) -> None:
    size_mib, remote_mib = arguments.gib * 1024, arguments.gib * 128
    shop = make_tenant("shop", f"{size_mib}MiB", floor=f"{size_mib}MiB", max_remote=f"{remote_mib}MiB",
                       compression="off")
    other = make_tenant("other", "64MiB", floor="64MiB")
    homes = [fleet.add_server(name, tenant, node={"worker_threads": 4})
             for name, tenant in [("first", shop), ("second", other)]]
    fleet.add_server("lender", make_tenant("archive", f"{remote_mib + 64}MiB", floor="64MiB"))
    fleet.start()
    first = homes[0]
    indexes = borrow_and_fill(first, size_mib, remote_mib, arguments.value_bytes)
    print(json.dumps({"sampled_keys": len(indexes),
                      "sampled_misses": count_misses(first, indexes, arguments.value_bytes)}), flush=True)
    with HistoryRun(first.get_tenant_config("shop")["listen"], keys=20_000, clients=16, rate=arguments.rate,
                    no_ttls=True, no_losses=True, filler_percent=0) as history:
        for _ in range(arguments.repeats):
            time.sleep(1)
            result = measure_move(homes[0], homes[1], history)
            print(json.dumps(result | {"sampled_misses": count_misses(first, indexes, arguments.value_bytes)}),
                  flush=True)
            print(re.findall("move_committing (.*)", homes[0].read_log())[-1], flush=True)
            homes.reverse()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--gib", type=int, default=8)
    parser.add_argument("--value-bytes", type=int, default=1000)
    parser.add_argument("--rate", type=int, default=50_000, help="Requests per second")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Fleet(Path(directory), prints_logs=False) as fleet:
        measure_moves(fleet, arguments)


if __name__ == "__main__":
    main()
