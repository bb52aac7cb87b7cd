"""`ms` with the flags MA and N, for values at a paused lender."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from support.fleet import make_tenant
from support.observed_clock import ObservedClock
from support.processes import is_sanitizer_build
from support.text_connection import TextConnection
from support.values import make_incompressible_value

CLIENT_COUNT = 12


@pytest.mark.skipif(is_sanitizer_build(), reason="the commands must finish within one lease term")
@pytest.mark.parametrize("lease_term, pause_seconds", [("5s", 3), ("20s", None)])
def test_vivifying_append_does_not_wait_for_the_whole_outage(fleet, lease_term, pause_seconds):
    """Without `pause_seconds`, the lender stays paused until every command has been answered."""
    trading = {"lease_term": lease_term}
    home = fleet.add_server("home", make_tenant("shop", "16MiB"), trading=trading)
    lenders = [fleet.add_server(name, make_tenant("archive", "96MiB", floor="16MiB"), trading=trading) for name in "ab"]
    fleet.start()
    home.run_command("reserve", "shop", "150MiB", "--for", "1h", "--wait")
    keys = [f"key{index}" for index in range(2400)]
    with closing(home.connect("shop")) as client:
        for index, key in enumerate(keys):
            client.set(key, make_incompressible_value(key, [12_000, 28_448, 60_000][index % 3]))
    operands = [make_incompressible_value(str(index), [100, 7348, 15_625, 40_000, 3000][index % 5])
                for index in range(len(keys))]

    def send_appends(first_index):
        """Returns each command's start and end time."""
        intervals = []
        with closing(TextConnection(home.get_endpoint("shop"))) as connection:
            for index in range(first_index, len(keys), CLIENT_COUNT):
                operand = operands[index]
                start_time = time.monotonic()
                reply = connection.send_request(b"ms key%d %d MA N300\r\n%s\r\n" % (index, len(operand), operand))
                intervals.append((start_time, time.monotonic()))
                # The end of the lease destroys the borrowed chunks of an upload.
                assert reply == b"HD" or (reply == b"NS" and home.get_metric("lost_pages_total") > 0)
        return intervals

    with closing(ObservedClock(home, "shop")) as clock, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clock.wait_for_tick()
        lenders[0].pause()
        pause_time = time.monotonic()
        futures = [executor.submit(send_appends, index) for index in range(CLIENT_COUNT)]
        while not all(future.done() for future in futures):
            clock.wait_for_tick()
            if pause_seconds is not None and time.monotonic() >= pause_time + pause_seconds:
                lenders[0].send_signal(signal.SIGCONT)
        clock.wait_for_tick()
    durations = [clock.measure_interval(*interval) for future in futures for interval in future.result()]
    assert max(durations) < 2, "the wait is 200 ms"
    if pause_seconds is None:
        assert home.get_metric("lost_pages_total") == 0, "the commands have waited for the end of the lease"
