"""Fills the tenant "shop" with numbered items in both tiers, and checks a sample of them."""

import random
import socket
from concurrent.futures import ProcessPoolExecutor

from support.fleet import Server
from support.processes import wait_until

MIB = 1 << 20
LOADER_COUNT = 4
RECORD_OVERHEAD_BYTES = 40  # The key, the header and the index entry.
SAMPLED_KEY_COUNT = 20_000
PADDING = random.Random(0).randbytes(MIB)


def make_value(index: int, value_bytes: int) -> bytes:
    return b"%012d" % index + PADDING[:value_bytes - 12]


def store_range(endpoint: tuple[str, int], indexes: range, value_bytes: int) -> None:
    batch_count = MIB // value_bytes
    with socket.create_connection(endpoint) as connection:
        for first in range(0, len(indexes), batch_count):
            connection.sendall(b"".join(b"ms k%d %d q\r\n%s\r\n" % (index, value_bytes, make_value(index, value_bytes))
                                        for index in indexes[first:first + batch_count]))
        connection.sendall(b"mn\r\n")
        assert connection.recv(100) == b"MN\r\n"


def count_misses(server: Server, indexes: list[int], value_bytes: int) -> int:
    client = server.connect("shop")
    miss_count = 0
    for first in range(0, len(indexes), 100):
        hits = client.get_many([f"k{index}" for index in indexes[first:first + 100]])
        assert all(value == make_value(int(key[1:]), value_bytes) for key, value in hits.items())
        miss_count += len(indexes[first:first + 100]) - len(hits)
    client.close()
    return miss_count


def borrow_and_fill(server: Server, size_mib: int, remote_mib: int, value_bytes: int) -> list[int]:
    """Returns a sample of the stored keys."""
    server.post_reservation("shop", f"{size_mib + remote_mib}MiB", "1h")
    wait_until(lambda: server.get_tenant_status("shop")["remote_pages"] >= remote_mib, "remote pages")
    item_count = (size_mib + remote_mib // 3) * MIB // (value_bytes + RECORD_OVERHEAD_BYTES)
    with ProcessPoolExecutor(LOADER_COUNT) as executor:
        for loader in [executor.submit(store_range, server.get_endpoint("shop"), range(first, item_count, LOADER_COUNT),
                                       value_bytes) for first in range(LOADER_COUNT)]:
            loader.result()
    return random.Random(1).sample(range(item_count), min(item_count, SAMPLED_KEY_COUNT))
