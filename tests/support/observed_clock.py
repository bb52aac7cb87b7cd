"""A clock for upper bounds on a server's waits. It omits the time in which the server or the test does not run."""

import time
from contextlib import suppress
from pathlib import Path

from support.fleet import TIMEOUT_SECONDS, Server
from support.text_connection import TextConnection

TICK_SECONDS = 0.002
MAX_TICK_SECONDS = 0.003
MIN_STALL_SECONDS = 0.05


class ObservedClock:
    """Create it while `tenant` has no other connection, so that each worker gets one of its connections."""

    def __init__(self, server: Server, tenant: str) -> None:
        assert server.process is not None
        self.seconds = 0.0  # Can decrease, since the kernel reports a thread's delay when that has ended.
        self.stalled_seconds = 0.0  # The sum of the ticks that took at least MIN_STALL_SECONDS.
        self._statistics_paths = list(Path(f"/proc/{server.process.pid}/task").glob("*/schedstat"))
        self._connections = [TextConnection(server.get_endpoint(tenant))
                             for _ in range(server.config["node"]["worker_threads"])]
        self._delays_ns: dict[Path, int] = {}
        self._deadline: float | None = None

    def close(self) -> None:
        for connection in self._connections:
            connection.close()

    def wait_for_tick(self) -> None:
        """Sleeps, and waits for a reply of each worker. Fails TIMEOUT_SECONDS of real time after the first call.

        It counts at most MAX_TICK_SECONDS, less the time that the server's threads have waited for a CPU.
        """
        start_time = time.monotonic()
        self._deadline = self._deadline or start_time + TIMEOUT_SECONDS
        assert start_time < self._deadline, f"timed out after {TIMEOUT_SECONDS} s"
        time.sleep(TICK_SECONDS)
        for connection in self._connections:
            assert connection.send_request(b"mn\r\n") == b"MN"
        delay_seconds = self._read_new_delay_seconds()
        tick_seconds = time.monotonic() - start_time
        self.seconds += min(tick_seconds, MAX_TICK_SECONDS) - delay_seconds
        if tick_seconds >= MIN_STALL_SECONDS:
            self.stalled_seconds += tick_seconds

    def _read_new_delay_seconds(self) -> float:
        """Returns the largest increase of a thread's time on the run queue."""
        increase_ns = 0
        for path in self._statistics_paths:
            with suppress(OSError):  # The thread has exited.
                delay_ns = int(path.read_bytes().split()[1])
                increase_ns = max(increase_ns, delay_ns - self._delays_ns.get(path, delay_ns))
                self._delays_ns[path] = delay_ns
        return increase_ns / 1e9
