"""Cache-aside load on one tenant, in which every value is checked against the latest acknowledged set."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

from support.fleet import Server
from support.values import make_incompressible_value

BATCH_KEY_COUNT = 50
VALUE_BYTES = 4000


def make_value(key: str, version: int) -> bytes:
    label = f"{key}={version};"
    return label.encode() + make_incompressible_value(label, VALUE_BYTES - len(label))


class VerifiedLoad:
    """Runs inside a `with` block, whose exit raises any wrong value or client error.

    Each connection has its own keys, and together they have `working_set_mib` of values.
    """

    def __init__(self, server: Server, tenant: str, working_set_mib: int, connection_count: int = 2) -> None:
        self._server = server
        self._tenant = tenant
        self._key_count = (working_set_mib << 20) // VALUE_BYTES // connection_count
        self._batch_counts = [0] * connection_count
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(connection_count)

    def __enter__(self) -> "VerifiedLoad":
        self._futures = [self._executor.submit(self._run_connection, index) for index in range(len(self._batch_counts))]
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_event.set()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def get_batch_count(self) -> int:
        """Returns the batches that the slowest connection has finished."""
        return min(self._batch_counts)

    def _run_connection(self, index: int) -> None:
        client = self._server.connect(self._tenant)
        generator = random.Random(index)
        versions: dict[str, int] = {}
        while not self._stop_event.is_set():
            keys = [f"load:{index}:{number}" for number in generator.sample(range(self._key_count), BATCH_KEY_COUNT)]
            hits = client.get_many(keys)
            for key, value in hits.items():
                assert value == make_value(key, versions.get(key, 0)), f"{key} at {versions.get(key)}: {value[:40]!r}"
            written_keys = {keys[0], *(key for key in keys if key not in hits)}
            for key in written_keys:
                versions[key] = versions.get(key, 0) + 1
            assert client.set_many({key: make_value(key, versions[key]) for key in written_keys}) == []
            self._batch_counts[index] += 1
        client.close()
