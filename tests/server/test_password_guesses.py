"""An address cannot try passwords faster by reconnecting."""

import time
from contextlib import closing

from support.fleet import make_tenant
from support.text_connection import TextConnection, format_store


def test_password_attempts_are_limited_across_connections(fleet):
    (fleet.directory / "passwords").write_text("alice:secret\n")
    server = fleet.add_server("home", make_tenant("shop", "8MiB", password_file="passwords"))
    fleet.start()
    start_time = time.monotonic()
    failure_count = 0
    while failure_count < 500 and time.monotonic() < start_time + 5:
        with closing(TextConnection(server.get_endpoint("shop"))) as client:
            for _ in range(5):
                reply = client.send_request(format_store(b"login", b"alice wrong%d" % failure_count))
                failure_count += reply == b"CLIENT_ERROR authentication failure"
    # The limit is 32 wrong passwords and then 10 a second. A slow machine only raises this bound.
    assert failure_count <= 33 + 10 * (time.monotonic() - start_time)
    assert failure_count < 500
    with closing(TextConnection(server.get_endpoint("shop"))) as client:
        assert client.send_request(format_store(b"login", b"alice secret")) == b"STORED"
