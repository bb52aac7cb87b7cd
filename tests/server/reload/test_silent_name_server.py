"""A server whose reload waits for the lookup of a tenant's `listen` name."""

import select
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.fleet import TIMEOUT_SECONDS, make_tenant
from support.namespace import replace_hosts_file, start_silent_name_server
from support.processes import wait_until

pytestmark = pytest.mark.own_network


@pytest.mark.parametrize("is_signal", [True, False], ids=["sighup", "command"])
def test_recall_and_shutdown_do_not_wait_for_the_name_server_of_a_reload(fleet, tmp_path, is_signal):
    with start_silent_name_server(tmp_path) as name_server, ThreadPoolExecutor() as executor:
        replace_hosts_file(tmp_path, {"cache.test": ["127.0.0.1"]})
        server = fleet.add_server("home", make_tenant("shop", "8MiB", listen="cache.test:11211", allow=["127.0.0.0/8"]))
        fleet.start()
        replace_hosts_file(tmp_path, {})
        if is_signal:
            server.reload()
        else:
            executor.submit(server.run_command, "reload", expected_code=None)
        assert select.select([name_server], [], [], TIMEOUT_SECONDS)[0]
        server.run_command("recall")
        server.request_stop()
        wait_until(lambda: not server.is_running(), "the exit", timeout=20)
        server.assert_clean_exit()
    assert "config_reloaded" not in server.read_log()
