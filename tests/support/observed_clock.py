"""A clock for upper bounds on a server's waits. It omits the time in which the server or the test does not run."""

import select
import time
from bisect import bisect_left, bisect_right
from pathlib import Path

from support.fleet import TIMEOUT_SECONDS, Server
from support.run_queue_delays import RunQueueDelays
from support.text_connection import TextConnection

TICK_SECONDS = 0.002
MAX_TICK_SECONDS = 0.003
MIN_STALL_SECONDS = 0.05
REPLY_POLL_MILLISECONDS = 5


class ObservedClock:
    """Create it while `tenant` has no other connection, so that each worker gets one of its connections."""

    def __init__(self, server: Server, tenant: str) -> None:
        self.seconds = 0.0  # Can decrease, since the kernel reports a thread's delay when that has ended.
        # `seconds` also omits the time in which a worker sleeps or loops, so a bound on it needs one on this sum.
        self.unresponsive_seconds = 0.0
        self.stalled_seconds = 0.0  # The rest of the ticks that took at least MIN_STALL_SECONDS.
        self._connections = [TextConnection(server.get_endpoint(tenant))
                             for _ in range(server.config["node"]["worker_threads"])]
        self._delays = RunQueueDelays(server)
        assert server.process is not None
        self._stat_path = Path(f"/proc/{server.process.pid}/stat")
        self._deadline: float | None = None
        self._step_time = time.monotonic()
        self._omitted_seconds = 0.0  # The threads' delays, and the pauses of the test and the server.
        self._ticks = [(self._step_time, 0.0)]  # The end time of each, and `_omitted_seconds` at that time.

    def close(self) -> None:
        for connection in self._connections:
            connection.close()

    def wait_for_tick(self) -> None:
        """Sleeps, and waits for a reply of each worker. Fails TIMEOUT_SECONDS of real time after the first call.

        It adds at most MAX_TICK_SECONDS to `seconds`, less the time that the server's threads have waited for a CPU.
        A wait for the replies that exceeds all of those delays by MIN_STALL_SECONDS adds to `unresponsive_seconds`.
        """
        start_time = time.monotonic()
        if self._deadline is None:
            self._deadline = start_time + TIMEOUT_SECONDS
            self._delays.read_new_delays_seconds()  # Those of the test's setup do not count.
        assert start_time < self._deadline, f"timed out after {TIMEOUT_SECONDS} s"
        time.sleep(TICK_SECONDS)
        self._end_step()
        reply_seconds = sum(self._measure_reply(connection, self._deadline) for connection in self._connections)
        delays_seconds = self._delays.read_new_delays_seconds()
        self._end_step()
        self._omitted_seconds += max(delays_seconds, default=0)
        self._ticks.append((self._step_time, self._omitted_seconds))
        tick_seconds = time.monotonic() - start_time
        self.seconds += min(tick_seconds, MAX_TICK_SECONDS) - max(delays_seconds, default=0)
        # A worker can wait for a lock of any descheduled thread. Without the statistics, the cause is unknown.
        if delays_seconds and (unresponsive_seconds := reply_seconds - sum(delays_seconds)) >= MIN_STALL_SECONDS:
            self.unresponsive_seconds += unresponsive_seconds
            tick_seconds -= unresponsive_seconds
        if tick_seconds >= MIN_STALL_SECONDS:
            self.stalled_seconds += tick_seconds

    def measure_interval(self, start_time: float, end_time: float) -> float:
        """Returns the real time between two values of time.monotonic, less the delays of the ticks that overlap it.

        Unlike `seconds`, it includes the time in which a worker sleeps or loops. Requires a tick after `end_time`.
        """
        first_tick = self._ticks[bisect_right(self._ticks, (start_time,)) - 1]
        last_tick = self._ticks[bisect_left(self._ticks, (end_time,))]
        return end_time - start_time - (last_tick[1] - first_tick[1])

    def _end_step(self) -> float:
        """Returns the time since the previous call, or 0 if the server is stopped or the test cannot have run."""
        previous_time, self._step_time = self._step_time, time.monotonic()
        if (step_seconds := self._step_time - previous_time) < MIN_STALL_SECONDS and not self._is_server_stopped():
            return step_seconds
        self._omitted_seconds += step_seconds
        return 0

    def _is_server_stopped(self) -> bool:
        """A worker that blocks or loops leaves the process in another state than T."""
        return self._stat_path.read_text().rpartition(")")[2].split()[0] == "T"

    def _measure_reply(self, connection: TextConnection, deadline: float) -> float:
        """Sends `mn`, and returns the time in which the test and the server have run without getting the reply."""
        connection.send_bytes(b"mn\r\n")
        poller = select.poll()
        poller.register(connection.socket, select.POLLIN)
        wait_seconds = 0.0
        while not poller.poll(REPLY_POLL_MILLISECONDS):
            assert time.monotonic() < deadline, f"timed out after {TIMEOUT_SECONDS} s"
            wait_seconds += self._end_step()
        assert connection.read_line() == b"MN"
        self._end_step()
        return wait_seconds
