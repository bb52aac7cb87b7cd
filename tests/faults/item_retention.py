"""A tenant whose live data fits its floor gets a seeded random history, and must lose nothing.

    cd tests; /usr/bin/python3 -m faults.item_retention --first-seed 1000 --seeds 200
"""

import argparse
import itertools
import random
import sys
import tempfile
import time
from pathlib import Path

from support.fleet import Fleet, make_tenant
from support.processes import wait_until

KIB = 1 << 10
MIB = 1 << 20
PAGE_BYTES = 128 * KIB
FLOOR_MIB = 4
SALE_MIB = 12
MAX_LIVE_BYTES = FLOOR_MIB * MIB * 3 // 4
ITEM_OVERHEAD_BYTES = 40  # The key, the header and the index entry.
MAX_VALUE_BYTES = 200 * KIB
# The largest value of each kind of item, and how many of them one step writes.
ITEM_KINDS = [(20, 5000), (2000, 1000), (MAX_VALUE_BYTES, 15)]
BATCH_SIZE = 200


class RetentionHistory:
    """The tenant "shop", its neighbor "scan", two lenders, and the items that "shop" must hold."""

    def __init__(self, fleet: Fleet, seed: int) -> None:
        self._random = random.Random(seed)
        node = {"page_size": f"{PAGE_BYTES}B"}
        # A read timeout is a miss. This one is long enough for a sanitizer build on a busy machine.
        trading = {"read_timeout": "10s", "lease_term": "20s", "idle_age": "1s"}
        self._home = fleet.add_server(
            "home", make_tenant("shop", "8MiB", floor=f"{FLOOR_MIB}MiB"),
            make_tenant("scan", "4MiB", floor="4MiB", max_remote="0B"), node=dict(node), trading=dict(trading))
        self._lenders = [fleet.add_server(f"lender-{index}", make_tenant("archive", "64MiB", floor="4MiB"),
                                          node=dict(node), trading=dict(trading)) for index in range(2)]
        fleet.start()
        self._client = self._home.connect("shop")
        self._keys = (f"k{index}" for index in itertools.count())
        self._items: dict[str, bytes] = {}
        self._counter_keys: set[str] = set()
        self._history: list[str] = []

    def run_steps(self, step_count: int) -> None:
        """Runs each kind of step once in random order, and then again, for `step_count` steps."""
        steps = [self._add_items, self._add_items, self._overwrite_items, self._delete_items, self._expire_items,
                 self._append_values, self._increment_counters, self._run_scan, self._change_reservation,
                 self._change_size, self._run_sale]
        self._add_items()
        while len(self._history) < step_count:
            for step in self._random.sample(steps, len(steps))[:step_count - len(self._history)]:
                self._history.append(step.__name__)
                step()
                self._check_items(self._items)

    def _check_items(self, items: dict[str, bytes]) -> None:
        keys, values = list(items), {}
        for start in range(0, len(keys), BATCH_SIZE):
            values.update(self._client.get_many(keys[start:start + BATCH_SIZE]))
        lost_count = sum(values.get(key) != value for key, value in items.items())
        assert lost_count == 0, f"{lost_count} of {len(items)} items are lost or wrong after {self._history}"

    def _count_spare_bytes(self) -> int:
        return MAX_LIVE_BYTES - sum(map(len, self._items.values())) - ITEM_OVERHEAD_BYTES * len(self._items)

    def _make_items(self, max_bytes: int) -> dict[str, bytes]:
        max_value_bytes, item_count = self._random.choice(ITEM_KINDS)
        items = {}
        for _ in range(item_count):
            value_bytes = self._random.randint(1, max_value_bytes)
            max_bytes -= value_bytes + ITEM_OVERHEAD_BYTES
            if max_bytes < 0:
                break
            items[next(self._keys)] = self._random.randbytes(value_bytes)
        return items

    def _store_items(self, items: dict[str, bytes], ttl: int = 0) -> None:
        assert self._client.set_many(items, expire=ttl) == []

    def _choose_keys(self, share: float) -> list[str]:
        return [key for key in self._items if key not in self._counter_keys and self._random.random() < share]

    def _add_items(self) -> None:
        items = self._make_items(self._count_spare_bytes())
        self._store_items(items)
        self._items.update(items)

    def _overwrite_items(self) -> None:
        for _ in range(3):
            items = {key: self._random.randbytes(len(self._items[key])) for key in self._choose_keys(0.4)}
            self._store_items(items)
            self._items.update(items)

    def _delete_items(self) -> None:
        keys = self._choose_keys(self._random.uniform(0.05, 0.5))
        self._client.delete_many(keys)
        for key in keys:
            del self._items[key]

    def _expire_items(self) -> None:
        self._store_items(self._make_items(self._count_spare_bytes()), ttl=1)
        time.sleep(1.1)

    def _append_values(self) -> None:
        for key in self._choose_keys(0.1)[:min(100, self._count_spare_bytes() // KIB)]:
            suffix = self._random.randbytes(self._random.randint(1, KIB))
            assert self._client.append(key, suffix), f"{key} is lost after {self._history}"
            self._items[key] += suffix

    def _increment_counters(self) -> None:
        for index in self._random.choices(range(50), k=200):
            key = f"counter{index}"
            if key not in self._counter_keys:
                self._counter_keys.add(key)
                self._items[key] = b"0"
                assert self._client.add(key, b"0")
            self._items[key] = b"%d" % (int(self._items[key]) + 1)
            assert self._client.incr(key, 1) == int(self._items[key]), f"{key} is lost after {self._history}"

    def _run_scan(self) -> None:
        """The neighbor takes the pages above the floor on credit."""
        client = self._home.connect("scan")
        for _ in range(30):
            assert client.set_many({next(self._keys): self._random.randbytes(10_000) for _ in range(40)}) == []
            time.sleep(0.01)
        client.close()

    def _reserve(self, size_mib: int, *options: str) -> None:
        duration = ["--for", "1h"] if size_mib > 0 else []
        self._home.run_command("reserve", "shop", f"{size_mib}MiB", *duration, *options)

    def _change_reservation(self) -> None:
        self._reserve(self._random.choice([0, 16, 32]))

    def _resize(self, size_mib: int, floor_mib: int) -> None:
        self._home.get_tenant_config("shop").update(size=f"{size_mib}MiB", floor=f"{floor_mib}MiB")
        self._home.write_config()
        self._home.run_command("reload")
        wait_until(lambda: self._home.get_tenant_status("shop")["local_pages"] * PAGE_BYTES >= floor_mib * MIB,
                   f"a floor of {floor_mib} MiB")

    def _change_size(self) -> None:
        self._resize(self._random.choice([FLOOR_MIB, 8, 16]), FLOOR_MIB)

    def _run_sale(self) -> None:
        """Holds more than the floor under a reservation, and so moves items to the lenders and between them."""
        self._resize(SALE_MIB, SALE_MIB)
        sale_items = {next(self._keys): self._random.randbytes(6000) for _ in range(1000)}
        self._store_items(sale_items)
        self._reserve(2 * SALE_MIB, "--wait")
        # A shrink demotes without a waiting writer, whose timeout a busy machine could reach.
        self._resize(FLOOR_MIB, FLOOR_MIB)
        wait_until(lambda: self._home.get_tenant_status("shop")["local_pages"] * PAGE_BYTES == FLOOR_MIB * MIB,
                   "the shrink")
        lender = self._random.choice(self._lenders)
        lender.run_command("drain")
        lender.run_command("drain", "--undo")
        self._check_items(sale_items)
        self._client.delete_many(sale_items)
        self._reserve(0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=10)
    parser.add_argument("--steps", type=int, default=22)
    options = parser.parse_args()
    failure_count = 0
    for seed in range(options.first_seed, options.first_seed + options.seeds):
        with tempfile.TemporaryDirectory() as directory, Fleet(Path(directory), prints_logs=False) as fleet:
            try:
                RetentionHistory(fleet, seed).run_steps(options.steps)
                print(f"seed {seed}: nothing is lost", flush=True)
            except AssertionError as error:
                failure_count += 1
                print(f"seed {seed}: {error}", flush=True)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
