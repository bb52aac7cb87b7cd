"""Host names with several addresses."""

import http.client

import pytest

from support.fleet import is_listening, make_tenant, split_address
from support.namespace import drop_packets, replace_hosts_file
from support.processes import wait_until

pytestmark = pytest.mark.own_network


def test_tenants_and_the_admin_interface_listen_on_every_local_address(fleet):
    replace_hosts_file(fleet.directory, {"localhost": ["::1", "127.0.0.1", "192.0.2.1"]})
    tenant_port, admin_port = fleet.reserve_port(), fleet.reserve_port()
    fleet.add_server("a", make_tenant("shop", "8MiB", listen=f"localhost:{tenant_port}"),
                     node={"admin_listen": f"localhost:{admin_port}"})
    fleet.start()
    assert is_listening(("127.0.0.1", tenant_port)) and is_listening(("127.0.0.1", admin_port))
    for port in (tenant_port, admin_port):
        http.client.HTTPConnection("::1", port).connect()


@pytest.mark.parametrize("down_index", range(3))
def test_a_fleet_forms_through_one_seed_name_with_any_address_down(fleet, down_index):
    hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    replace_hosts_file(fleet.directory, {"seeds": hosts})
    for host in hosts[:down_index] + hosts[down_index + 1:]:
        fleet.add_server(host, make_tenant("shop", "8MiB"), node={"peer_listen": f"{host}:7400",
                                                                  "seeds": ["seeds:7400"]})
    fleet.start()
    fleet.wait_until_exact()


@pytest.mark.parametrize("down_index", range(2))
def test_a_lender_is_reached_at_the_address_of_its_name_that_works(fleet, down_index):
    hosts = ["127.0.0.2", "127.0.0.3"]
    replace_hosts_file(fleet.directory, {"lender": hosts})
    borrower = fleet.add_server("borrower", make_tenant("shop", "8MiB"))
    port = split_address(fleet.reserve_address())[1]
    fleet.add_server("lender", make_tenant("archive", "64MiB"),
                     node={"peer_listen": f"{hosts[1 - down_index]}:{port}", "peer_advertise": f"lender:{port}"})
    with drop_packets(f"ip daddr {hosts[down_index]}"):
        fleet.start()
        borrower.run_command("reserve", "shop", "24MiB", "--for", "1h")
        wait_until(lambda: borrower.get_tenant_status("shop")["remote_pages"] >= 16)
