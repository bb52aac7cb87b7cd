"""Records a running fleet as JSON lines. Times are seconds since --start-at, on the monotonic clock.

It needs `memtide` on the PATH, and PYTHONPATH=tests:

    watch_fleet.py audit $(jq -r '.admin[]' fleet/endpoints.json) --start-at $START --duration 215
"""

import argparse
import json
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from http.client import HTTPException
from typing import Any

from faults.ledger_checks import LedgerChecker

Record = dict[str, Any]
REQUEST_TIMEOUT_SECONDS = 1.5


def fetch_documents(addresses: list[str], path: str) -> Iterator[bytes]:
    """Sends each request after the previous response, and skips the servers that do not answer."""
    for address in addresses:
        try:
            with urllib.request.urlopen(f"http://{address}{path}", timeout=REQUEST_TIMEOUT_SECONDS) as response:
                yield response.read()
        except (OSError, HTTPException):
            continue


def generate_audits(arguments: argparse.Namespace) -> Iterator[Record]:
    """Runs `memtide audit` through the first address."""
    command = ["memtide", "audit", "--json", "--admin", arguments.addresses[0], "--settle", "1s"]
    while True:
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        audit = json.loads(process.stdout) if process.stdout else {"error": process.stderr}
        audit["violations"] = Counter(violation["promise"] for violation in audit.get("violations", []))
        audit["unreachable"] = len(audit.get("unreachable", []))
        yield audit


def generate_ledger_checks(arguments: argparse.Namespace) -> Iterator[Record]:
    """Checks every server's ledger for pages with two borrowers and for broken floors."""
    checker = LedgerChecker()
    while True:
        violations = []
        for document in fetch_documents(arguments.addresses, "/v1/ledger"):
            try:
                checker.check_snapshot(json.loads(document))
            except AssertionError as violation:
                violations.append(str(violation))
        yield {"snapshot_count": checker.snapshot_count, "violations": violations}


def main() -> int:
    generators = {"audit": generate_audits, "ledgers": generate_ledger_checks}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=generators)
    parser.add_argument("addresses", nargs="+", metavar="HOST:PORT", help="admin addresses")
    parser.add_argument("--start-at", type=float, default=time.time(), help="Unix time [now]")
    parser.add_argument("--duration", type=float, required=True, help="seconds after --start-at")
    parser.add_argument("--interval", type=float, default=1, help="seconds between records [1]")
    arguments = parser.parse_args()
    if arguments.interval <= 0:
        parser.error(f"--interval must be positive, not {arguments.interval}")

    origin = time.monotonic() + arguments.start_at - time.time()
    time.sleep(max(0, origin - time.monotonic()))
    records = generators[arguments.kind](arguments)
    while (start := time.monotonic() - origin) <= arguments.duration:
        record = next(records)
        end = time.monotonic() - origin
        print(json.dumps({"start": round(start, 2), "end": round(end, 2), **record}), flush=True)
        time.sleep(-end % arguments.interval)
    return 0


if __name__ == "__main__":
    sys.exit(main())
