"""Counts the database reads of a cold start, of a migration with `warm_from`, and of the way back.

    PYTHONPATH=tests /usr/bin/python3 bench/warm_from.py [--keys N] [--gets N] [--size-mib N]

Each phase sends the same Zipf-distributed gets, fills each miss, and overwrites 2% of the keys that it has read.
The percentages are the reads beyond those of staying on memcached.
"""

import argparse
import itertools
import random
import statistics
import tempfile
import time
from pathlib import Path

from support.fleet import Fleet, Server, make_tenant
from support.processes import wait_until
from support.text_connection import TextConnection
from warming.sources import Endpoint, Memcached

BATCH_SIZE = 200
WRITE_SHARE = 0.02
RANDOM_BYTES = random.Random(0).randbytes(1 << 16)


def make_value(key: int, version: int) -> bytes:
    offset = key * 131 % 60_000
    return b"%d:%d:" % (key, version) + RANDOM_BYTES[offset:offset + 100 + key % 700]


class Application:
    """A cache-aside client of a database that has a version for each key. It checks every hit."""

    def __init__(self, key_count: int) -> None:
        self.versions = [0] * key_count
        self.updated_keys: set[int] = set()
        self._weights = list(itertools.accumulate((rank + 1) ** -0.9 for rank in range(key_count)))

    def store_keys(self, connection: TextConnection, keys: list[int]) -> None:
        values = ((key, make_value(key, self.versions[key])) for key in keys)
        requests = b"".join(b"ms key:%d %d T7200 q\r\n%s\r\n" % (key, len(value), value) for key, value in values)
        assert connection.send_request(requests + b"mn\r\n") == b"MN"

    def run_gets(self, endpoint: Endpoint, get_count: int, seed: int) -> list[int]:
        """Returns the keys of the database reads."""
        generator = random.Random(seed)
        connection = TextConnection(endpoint)
        read_keys = []
        for _ in range(get_count // BATCH_SIZE):
            keys = list(set(generator.choices(range(len(self.versions)), cum_weights=self._weights, k=BATCH_SIZE)))
            connection.send_bytes(b"".join(b"mg key:%d v\r\n" % key for key in keys))
            missed_keys = []
            for key in keys:
                if (line := connection.read_line()) == b"EN":
                    missed_keys.append(key)
                else:
                    assert connection.read_value(int(line.split()[1])) == make_value(key, self.versions[key]), key
            updated_keys = generator.sample(keys, round(WRITE_SHARE * len(keys)))
            for key in updated_keys:
                self.versions[key] += 1
            self.updated_keys.update(updated_keys)
            self.store_keys(connection, missed_keys + updated_keys)
            read_keys += missed_keys
        connection.close()
        return read_keys

    def load_all_keys(self, endpoint: Endpoint) -> None:
        """The most popular keys come last."""
        connection = TextConnection(endpoint)
        keys = list(reversed(range(len(self.versions))))
        for start in range(0, len(keys), BATCH_SIZE):
            self.store_keys(connection, keys[start:start + BATCH_SIZE])
        connection.close()


def start_server(fleet: Fleet, size_mib: int, **keys: str) -> Server:
    server = fleet.add_server(f"server-{len(fleet.servers)}", make_tenant("main", f"{size_mib}MiB", **keys),
                              trading={"mode": "off"})
    server.start()
    return server


def measure_microseconds(endpoint: Endpoint, request: bytes) -> int:
    """Returns the median round trip of `request`, which has a placeholder for a key that no cache has."""
    connection = TextConnection(endpoint)
    durations = []
    for index in range(3000):
        start_time = time.perf_counter()
        connection.send_request(request % index)
        durations.append(time.perf_counter() - start_time)
    return round(statistics.median(durations) * 1e6)


def print_latencies(name: str, endpoint: Endpoint) -> None:
    requests = {"miss": b"mg new:%d\r\n", "set of a new key": b"ms new:%d 1\r\nx\r\n", "hit": b"mg new:%d\r\n",
                "overwrite": b"ms new:%d 1\r\ny\r\n"}
    print(f"{name}: " + ", ".join(f"{kind} {measure_microseconds(endpoint, request)} us"
                                  for kind, request in requests.items()))


def run_benchmark(fleet: Fleet, key_count: int, get_count: int, size_mib: int, seed: int) -> None:
    server = start_server(fleet, size_mib)
    cold_count = len(Application(key_count).run_gets(server.get_endpoint("main"), get_count, seed))
    print(f"cold start: {cold_count} reads")
    print_latencies("without warm_from", server.get_endpoint("main"))
    server.stop()
    with Memcached(fleet, size_mib) as memcached:
        application = Application(key_count)
        application.load_all_keys(memcached.endpoint)
        staying_keys = application.run_gets(memcached.endpoint, get_count, seed)
        print(f"staying on memcached: {len(staying_keys)} reads")
    with Memcached(fleet, size_mib) as memcached:
        application = Application(key_count)
        application.load_all_keys(memcached.endpoint)
        server = start_server(fleet, size_mib, warm_from=memcached.address)
        start_time = time.monotonic()
        read_keys = application.run_gets(server.get_endpoint("main"), get_count, seed)
        added_count = len(read_keys) - len(staying_keys)
        print(f"migration: {len(read_keys)} reads; {added_count / cold_count:+.3%} of a cold start's")
        wait_until(lambda: server.get_tenant_status("main")["warming"]["state"] != "copying", "the copy")
        print(f"after {time.monotonic() - start_time:.0f} s: {server.get_tenant_status('main')['warming']}")
        print_latencies("with warm_from", server.get_endpoint("main"))
        server.stop()
        written_keys = application.updated_keys | set(read_keys)
        read_keys = application.run_gets(memcached.endpoint, get_count, seed)
        unwritten_count = sum(key not in written_keys for key in read_keys)
        added_count = unwritten_count - sum(key not in written_keys for key in staying_keys)
        print(f"way back: {len(read_keys)} reads, {unwritten_count} of keys not written since the cutover; "
              f"{added_count / cold_count:+.3%} of a cold start's")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--gets", type=int, default=2_000_000)
    parser.add_argument("--size-mib", type=int, default=1024)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Fleet(Path(directory), prints_logs=False) as new_fleet:
        run_benchmark(new_fleet, arguments.keys, arguments.gets, arguments.size_mib, arguments.seed)
