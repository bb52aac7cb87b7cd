"""Measures what stalled, slow and greedy clients cost a healthy one, on memtide and on memcached."""

import argparse
import contextlib
import multiprocessing
import random
import resource
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Callable, Iterator

from support.fleet import HOST, Fleet, is_listening, make_tenant
from support.processes import get_memory_bytes, start_process, wait_until
from support.text_connection import TextConnection, format_store

Endpoint = tuple[str, int]

MIB = 1 << 20
WORKER_COUNT = 2
TOTAL_MIB = 512
# Loopback's segments of 64 KiB would make the kernel buffer megabytes for each of 10,000 connections.
ETHERNET_SEGMENT_BYTES = 1448


@dataclass
class Outcome:
    failure_count: int = 0  # Clients that were closed, or got an unexpected error.
    miss_count: int = 0  # Of gets, and the stalled sets that were refused for lack of memory.
    probe_seconds: list[float] = field(default_factory=list)  # Sorted.
    added_bytes: int = 0  # The growth of the server's peak resident memory.
    seconds: float = 0


@dataclass
class Target:
    endpoint: Endpoint
    process_id: int
    outcome: Outcome = field(default_factory=Outcome)

    @contextlib.contextmanager
    def run_probe(self) -> Iterator[None]:
        """Times a healthy client, which has a process of its own."""
        Path(f"/proc/{self.process_id}/clear_refs").write_text("5")  # Resets VmHWM.
        initial_bytes = get_memory_bytes(self.process_id, "VmHWM")
        pipe, probe_pipe = multiprocessing.Pipe()
        probe = multiprocessing.Process(target=send_probes, args=(self.endpoint, probe_pipe), daemon=True)
        probe.start()
        probe_pipe.close()
        pipe.recv()
        start = time.monotonic()
        yield
        self.outcome.seconds = time.monotonic() - start
        pipe.send(None)
        self.outcome.probe_seconds = sorted(pipe.recv())
        probe.join()
        self.outcome.added_bytes = get_memory_bytes(self.process_id, "VmHWM") - initial_bytes

    def run_clients(self, run_client: Callable[[int], int], client_count: int, thread_count: int = 0) -> None:
        """`run_client` takes an index and returns its misses."""
        with ThreadPoolExecutor(thread_count or client_count) as executor:
            for future in [executor.submit(run_client, index) for index in range(client_count)]:
                try:
                    self.outcome.miss_count += future.result()
                except ConnectionError:
                    self.outcome.failure_count += 1


def send_probes(endpoint: Endpoint, pipe: Connection) -> None:
    """Alternates sets and gets of 100 B and 100 KB."""
    client = TextConnection(endpoint)
    durations = []
    pipe.send(None)
    while not pipe.poll(0.001):
        for value in (b"s" * 100, b"l" * 100_000):
            start = time.monotonic()
            assert client.send_request(format_store(b"probe", value)) == b"STORED"
            middle = time.monotonic()
            assert client.get_value(b"probe") in (value, None)
            durations += [middle - start, time.monotonic() - middle]
    pipe.send(durations)


def store_items(target: Target, count: int, min_bytes: int, max_bytes: int) -> dict[bytes, bytes]:
    """Repeats the stores until every item hits, since a tenant that outruns its page transfers evicts."""
    generator = random.Random(count)
    items = {b"item:%d:%d" % (min_bytes, index): generator.randbytes(generator.randint(min_bytes, max_bytes))
             for index in range(count)}
    client = TextConnection(target.endpoint)

    def store_missing_items() -> bool:
        missing_keys = [key for key in items if client.get_value(key) is None]
        for key in missing_keys:
            assert client.send_request(format_store(key, items[key])) == b"STORED"
        return not missing_keys

    wait_until(store_missing_items, "hits of all items")
    return items


def read_values(client: TextConnection, items: dict[bytes, bytes], key_count: int) -> int:
    """Checks the reply to a get of `key_count` keys, and returns its misses."""
    while (line := client.read_line()) != b"END":
        if not line:
            raise ConnectionResetError
        value = items[line.split()[1]]
        assert client.read_value(len(value)) == value
        key_count -= 1
    return key_count


def finish_store(client: TextConnection, rest: bytes | memoryview) -> int:
    """Returns 1 if the value's first part has been evicted."""
    reply = client.send_request(rest)
    if reply not in (b"STORED", b"NOT_STORED"):
        raise ConnectionError
    return int(reply != b"STORED")


def run_stalled_writers(target: Target, client_count: int = 300, seconds: float = 3) -> None:
    """Each client stalls halfway through a set of 900 KB, and finishes it later."""
    value = random.randbytes(900_000)

    def run_client(index: int) -> int:
        client = TextConnection(target.endpoint)
        request = memoryview(format_store(b"stalled:%d" % index, value))
        client.send_bytes(request[:len(request) // 2])
        time.sleep(seconds)
        return finish_store(client, request[len(request) // 2:])

    with target.run_probe():
        target.run_clients(run_client, client_count)


def run_greedy_readers(target: Target, client_count: int = 200, key_count: int = 100, item_count: int = 700) -> None:
    """Each client gets `key_count` values of 150 to 300 KB at once. On memtide most of them are borrowed."""
    items = store_items(target, item_count, 150_000, 300_000)

    def run_client(index: int) -> int:
        client = TextConnection(target.endpoint)
        client.send_bytes(b"get %s\r\n" % b" ".join(random.Random(index).sample(list(items), key_count)))
        return read_values(client, items, key_count)

    with target.run_probe():
        target.run_clients(run_client, client_count)


def run_pausing_readers(target: Target, client_count: int = 200, seconds: float = 3) -> None:
    """Each client requests 10 MB, and waits for up to `seconds` before it reads."""
    items = store_items(target, 20, 500_000, 500_000)

    def run_client(index: int) -> int:
        client = TextConnection(target.endpoint)
        client.send_bytes(b"get %s\r\n" % b" ".join(items))
        time.sleep(seconds * (index + 1) / client_count)
        return read_values(client, items, len(items))

    with target.run_probe():
        target.run_clients(run_client, client_count)


def run_crowd(target: Target, client_count: int = 10_000, seconds: float = 3, finished_count: int = 10_000) -> None:
    """Equal numbers of clients stall within a set of 20 KB or of 200 KB, or read nothing of one value of 900 KB or
    of 500 values of 2 KB. Then `finished_count` of them finish."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    item_sets = [store_items(target, 1, 900_000, 900_000), store_items(target, 500, 2000, 2000)]
    stores = [format_store(b"stalled", random.randbytes(size)) for size in (20_000, 200_000)]
    requests = [store[:len(store) // 2] for store in stores] + [b"get %s\r\n" % b" ".join(items) for items in item_sets]

    def finish_client(index: int) -> int:
        kind = index % len(requests)
        with contextlib.closing(clients[index]) as client:
            if kind < len(stores):
                return finish_store(client, stores[kind][len(requests[kind]):])
            items = item_sets[kind - len(stores)]
            return read_values(client, items, len(items))

    with target.run_probe():
        clients = [TextConnection(target.endpoint, ETHERNET_SEGMENT_BYTES) for _ in range(client_count)]
        for index, client in enumerate(clients):
            with contextlib.suppress(ConnectionError, socket.timeout):
                client.send_bytes(requests[index % len(requests)])
        time.sleep(seconds)
        target.run_clients(finish_client, min(client_count, finished_count), thread_count=4)
    for client in clients:
        client.close()


def start_memtide(fleet: Fleet, total_mib: int = TOTAL_MIB, is_borrower: bool = False, read_timeout: str = "50ms",
                  **tenant_keys: object) -> Target:
    """The tenant's local memory has been written once, so that its first page faults are not measured."""
    size_mib = total_mib // 10 if is_borrower else total_mib
    server = fleet.add_server("home", make_tenant("shop", f"{size_mib}MiB", **tenant_keys),
                              node={"worker_threads": WORKER_COUNT}, trading={"read_timeout": read_timeout})
    if is_borrower:
        fleet.add_server("lender", make_tenant("archive", f"{total_mib - size_mib}MiB", floor="8MiB"))
    fleet.start()
    client = server.connect("shop")
    filler = random.randbytes(MIB // 2)
    for index in range(2 * size_mib):
        client.set(f"filler:{index}", filler)
    client.flush_all()
    if is_borrower:
        remote_mib = 5 * size_mib
        server.run_command("reserve", "shop", f"{size_mib + remote_mib}MiB", "--for", "1h")
        wait_until(lambda: server.get_tenant_status("shop")["remote_pages"] >= remote_mib, "remote pages")
    assert server.process is not None
    return Target(server.get_endpoint("shop"), server.process.pid)


@contextlib.contextmanager
def start_memcached(port: int) -> Iterator[Target]:
    with start_process("memcached", "-l", HOST, "-p", port, "-U", 0, "-m", TOTAL_MIB, "-t", WORKER_COUNT, "-c", 12_000,
                       "-u", "root") as process:
        try:
            wait_until(lambda: is_listening((HOST, port)), "memcached")
            yield Target((HOST, port), process.pid)
        finally:
            process.kill()


SCENARIOS: dict[str, Callable[[Target], None]] = {
    "stalled_writers": run_stalled_writers, "greedy_readers": run_greedy_readers,
    "pausing_readers": run_pausing_readers, "crowd": run_crowd}


def print_outcome(scenario: str, server: str, outcome: Outcome) -> None:
    seconds = outcome.probe_seconds
    print(f"{scenario:16} {server:10} failed {outcome.failure_count:4}  misses {outcome.miss_count:5}  "
          f"healthy p99 / max {1000 * seconds[len(seconds) * 99 // 100]:6.1f} / {1000 * seconds[-1]:6.1f} ms  "
          f"peak RSS +{outcome.added_bytes // MIB} MiB  took {outcome.seconds:.1f} s", flush=True)


def measure_scenarios() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS), help="to run")
    parser.add_argument("--repeats", type=int, default=3, help="of each scenario, on the two servers alternately")
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        for _ in range(arguments.repeats):
            with tempfile.TemporaryDirectory() as directory, Fleet(Path(directory), prints_logs=False) as fleet:
                target = start_memtide(fleet, is_borrower=name == "greedy_readers")
                SCENARIOS[name](target)
                print_outcome(name, "memtide", target.outcome)
                with start_memcached(fleet.reserve_port()) as target:
                    SCENARIOS[name](target)
                    print_outcome(name, "memcached", target.outcome)


if __name__ == "__main__":
    measure_scenarios()
