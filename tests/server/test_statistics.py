"""The statistics that depend on real sockets."""

from support.fleet import make_tenant
from support.processes import wait_until
from support.text_connection import TextConnection, format_store
from support.values import make_incompressible_value


def get_states_by_address(connection):
    connection.send_bytes(b"stats conns\r\n")
    statistics = dict(line.decode().split()[1:] for line in iter(connection.read_line, b"END"))
    return {address: statistics[name.replace("addr", "state")]
            for name, address in statistics.items() if name.endswith(":addr")}


def get_address(connection):
    return "tcp:%s:%d" % connection.socket.getsockname()


def test_stats_conns_shows_a_stalled_client_and_no_other_tenant(fleet):
    server = fleet.add_server("a", make_tenant("shop", "16MiB"), make_tenant("other", "8MiB"))
    fleet.start()
    observer, stalled, foreign = (TextConnection(server.get_endpoint(name)) for name in ("shop", "shop", "other"))
    assert foreign.get_value(b"key") is None
    assert stalled.send_request(format_store(b"key", make_incompressible_value("key", 500_000))) == b"STORED"
    stalled.send_bytes(b"get key\r\n" * 200)
    expected = {get_address(observer): "conn_waiting", get_address(stalled): "conn_mwrite"}
    wait_until(lambda: get_states_by_address(observer) == expected, "the stalled client")
    assert observer.get_statistic("conn_yields") > 0
    del expected[get_address(stalled)]
    stalled.close()
    wait_until(lambda: get_states_by_address(observer) == expected, "the closed connection to disappear")


def test_counts_a_value_that_is_too_large(fleet):
    server = fleet.add_server("a", make_tenant("shop", "16MiB"))
    fleet.start()
    connection = TextConnection(server.get_endpoint("shop"))
    assert connection.send_request(format_store(b"key", bytes(2_000_000))).startswith(b"SERVER_ERROR")
    assert [connection.get_statistic(name) for name in ("store_too_large", "store_no_memory")] == [1, 0]
