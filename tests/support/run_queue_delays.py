"""The time for which the threads of servers wait for a CPU."""

from contextlib import suppress
from pathlib import Path

from support.fleet import Server


class RunQueueDelays:
    """Covers the threads that `servers` have at construction."""

    def __init__(self, *servers: Server) -> None:
        self._statistics_paths: list[Path] = []
        for server in servers:
            assert server.process is not None
            self._statistics_paths += Path(f"/proc/{server.process.pid}/task").glob("*/schedstat")
        self._delays_ns: dict[Path, int] = {}
        self.read_new_delays_seconds()

    def read_new_delays_seconds(self) -> list[float]:
        """Returns the increase of each thread's time on the run queue. It is empty without the kernel's statistics."""
        increases_seconds = []
        for path in self._statistics_paths:
            with suppress(OSError):  # The thread has exited.
                delay_ns = int(path.read_bytes().split()[1])
                increases_seconds.append((delay_ns - self._delays_ns.get(path, delay_ns)) / 1e9)
                self._delays_ns[path] = delay_ns
        return increases_seconds
