"""Evacuates, kills and restarts each server behind twemproxy in turn, under checked writes and reads.

Run it with PYTHONPATH=tests, after `make test`. It exits with 1 if a cart is lost or stale, or if 0.01% of the
requests fail.
"""

import argparse
import json
import sys
import tempfile
from pathlib import Path

from support.fleet import Fleet
from support.rolling_evacuation import run_rolling_evacuation

MAX_FAILED_SHARE = 0.0001


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--size", default="128MiB", help="Of each shard")
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--carts", type=int, default=200_000)
    parser.add_argument("--batches", type=int, default=200, help="Of each client, between two steps")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Fleet(Path(directory), prints_logs=False) as fleet:
        counts, pauses = run_rolling_evacuation(fleet, arguments.servers, arguments.size, arguments.clients,
                                                arguments.carts // arguments.clients, arguments.batches)
    print(json.dumps({**counts, "pause_milliseconds": [round(pause * 1000) for pause in pauses]}))
    return int(counts["lost"] + counts["stale"] > 0 or counts["failed"] >= MAX_FAILED_SHARE * counts["requests"])


if __name__ == "__main__":
    sys.exit(main())
