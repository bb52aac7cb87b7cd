"""One tenant's connections cannot use up the server's file descriptors."""

import contextlib
import socket

from support.fleet import make_tenant
from support.processes import MEMTIDE, start_process

DESCRIPTOR_LIMIT = 256


def test_flood_leaves_descriptors_to_other_tenants_and_the_admin_interface(fleet):
    server = fleet.add_server("home", make_tenant("noisy", "16MiB"), make_tenant("quiet", "16MiB"))
    server.write_config()
    with server.log_path.open("ab") as log:
        server.process = start_process("prlimit", f"--nofile={DESCRIPTOR_LIMIT}", MEMTIDE, "serve", "--config",
                                       server.config_path, stdout=log, stderr=log)
    server.wait_until_healthy()

    with contextlib.ExitStack() as connections:
        def open_connection(tenant):
            return connections.enter_context(socket.create_connection(server.get_endpoint(tenant), timeout=60))

        flood = [open_connection("noisy") for _ in range(2 * DESCRIPTOR_LIMIT)]
        assert flood[-1].recv(100) == b"ERROR Too many open connections\r\n"
        for connection in [flood[0], *(open_connection("quiet") for _ in range(20))]:
            connection.sendall(b"mn\r\n")
            assert connection.recv(100) == b"MN\r\n"
        assert server.is_healthy()
