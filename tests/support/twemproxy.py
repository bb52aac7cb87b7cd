"""Runs twemproxy in front of tenants."""

import contextlib
from typing import Iterator

from support.fleet import HOST, Fleet, is_listening, split_address
from support.processes import start_process, wait_until


@contextlib.contextmanager
def run_twemproxy(fleet: Fleet, endpoints: dict[str, tuple[str, int]]) -> Iterator[tuple[str, int]]:
    """Yields the proxy's endpoint. It has one connection to each of the named `endpoints`."""
    address = fleet.reserve_address()
    config_path = fleet.directory / f"twemproxy-{split_address(address)[1]}.yml"
    config_path.write_text(f"shop:\n  listen: {address}\n  distribution: ketama\n  hash: md5\n  servers:\n" + "".join(
        "    - %s:%d:1 %s\n" % (*endpoint, name) for name, endpoint in endpoints.items()))
    with start_process("/usr/sbin/nutcracker", "--conf-file", config_path, "--stats-addr", HOST, "--stats-port",
                       fleet.reserve_port(), "--output", config_path.with_suffix(".log")) as proxy:
        try:
            wait_until(lambda: is_listening(split_address(address)), "twemproxy")
            yield split_address(address)
        finally:
            proxy.kill()
