"""Each test asserts the right behaviour for a bug that is still open. The journal has a file for each."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from support.fleet import make_tenant
from support.processes import is_sanitizer_build, wait_until
from support.text_connection import TextConnection, format_store
from support.values import make_incompressible_value

MIB = 1 << 20

without_sanitizers = pytest.mark.skipif(is_sanitizer_build(), reason="measures time or memory")


@without_sanitizers
@pytest.mark.xfail(reason="N43: some sets wait for a full link far beyond 200 ms", raises=AssertionError)
def test_sets_on_a_full_link_wait_within_the_bound(fleet):
    home = fleet.add_server("home", make_tenant("shop", "64MiB"), trading={"max_bandwidth": "10MiB/s"})
    fleet.add_server("lender", make_tenant("archive", "512MiB", floor="8MiB"))
    fleet.start()
    home.post_reservation("shop", "320MiB", "1h")
    wait_until(lambda: home.get_tenant_status("shop")["remote_pages"] >= 200, "remote pages", timeout=10)
    value = make_incompressible_value("value", 100_000)
    end_time = time.monotonic() + 6

    def measure_sets(client_index):
        durations = []
        with closing(home.connect("shop")) as client:
            while (start_time := time.monotonic()) < end_time:
                assert client.set(f"{client_index}:{len(durations)}", value)
                durations.append(time.monotonic() - start_time)
                time.sleep(max(0, 0.2 - durations[-1]))
        return durations

    with ThreadPoolExecutor(64) as executor:
        longest_seconds = max(sum(executor.map(measure_sets, range(64)), [0]))
    assert longest_seconds < 0.4  # The bound is 200 ms.


@pytest.mark.xfail(reason="R13: failed authentications are counted for each connection", raises=AssertionError)
def test_password_attempts_are_limited_across_connections(fleet):
    (fleet.directory / "passwords").write_text("alice:secret\n")
    server = fleet.add_server("home", make_tenant("shop", "8MiB", password_file="passwords"))
    fleet.start()
    end_time = time.monotonic() + 5
    failure_count = 0
    while failure_count < 500 and time.monotonic() < end_time:
        with closing(TextConnection(server.get_endpoint("shop"))) as client:
            for _ in range(5):
                reply = client.send_request(format_store(b"login", b"alice wrong%d" % failure_count))
                failure_count += reply == b"CLIENT_ERROR authentication failure"
    assert failure_count < 500
