"""`ms` with the flags MA and N, for values at a paused lender."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from support.fleet import make_tenant
from support.observed_clock import ObservedClock
from support.processes import is_sanitizer_build
from support.text_connection import TextConnection
from support.values import make_incompressible_value

CLIENT_COUNT = 12
TRADING = {"lease_term": "20s"}


@pytest.mark.skipif(is_sanitizer_build(), reason="the commands must finish within one lease term")
def test_vivifying_append_does_not_wait_for_the_whole_outage(fleet):
    home = fleet.add_server("home", make_tenant("shop", "16MiB"), trading=TRADING)
    lenders = [fleet.add_server(name, make_tenant("archive", "96MiB", floor="16MiB"), trading=TRADING) for name in "ab"]
    fleet.start()
    home.run_command("reserve", "shop", "150MiB", "--for", "1h", "--wait")
    keys = [f"key{index}" for index in range(2400)]
    with closing(home.connect("shop")) as client:
        for index, key in enumerate(keys):
            client.set(key, make_incompressible_value(key, [12_000, 28_448, 60_000][index % 3]))

    def measure_appends(first_index):
        longest_seconds = 0
        with closing(TextConnection(home.get_endpoint("shop"))) as connection:
            for index in range(first_index, len(keys), CLIENT_COUNT):
                operand = make_incompressible_value(str(index), [100, 7348, 15_625, 40_000, 3000][index % 5])
                start_seconds = clock.seconds
                reply = connection.send_request(b"ms key%d %d MA N300\r\n%s\r\n" % (index, len(operand), operand))
                longest_seconds = max(longest_seconds, clock.seconds - start_seconds)
                assert reply == b"HD"
        return longest_seconds

    with closing(ObservedClock(home, "shop")) as clock, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clock.wait_for_tick()
        lenders[0].pause()
        futures = [executor.submit(measure_appends, index) for index in range(CLIENT_COUNT)]
        while not all(future.done() for future in futures):
            clock.wait_for_tick()
    assert max(future.result() for future in futures) < 2, "the wait is 200 ms"
    assert home.get_metric("lost_pages_total") == 0, "the commands have waited for the end of the lease"
