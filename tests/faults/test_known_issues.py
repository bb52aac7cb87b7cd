"""Each test asserts the right behaviour for a bug that is still open. The journal has a file for each."""

import time
from contextlib import closing

import pytest

from support.fleet import make_tenant
from support.text_connection import TextConnection, format_store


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
