"""`memtide recall`, `drain` and `reserve`."""

import json

from support.fleet import make_tenant
from support.processes import run_memtide, wait_until


def test_recall_takes_back_every_lent_page(fleet, remote_tenant):
    result = json.loads(remote_tenant.server.run_command("recall", "--node", "shop-lender", "--json").stdout)
    assert result["node"] == "shop-lender" and result["recalled_pages"] >= 24
    assert remote_tenant.lender.get_metric("recalled_pages_total") >= 24
    fleet.wait_until_exact()


def test_drain_moves_the_borrower_to_another_lender(fleet, remote_tenant):
    spare = fleet.add_server("spare", make_tenant("archive", "256MiB"))
    fleet.start()
    result = json.loads(remote_tenant.lender.run_command("drain", "--notice", "1h", "--json").stdout)
    assert result == {"node": "shop-lender", "draining": True, "lent_pages": 0}
    assert spare.get_status()["lent_pages"] >= 24
    assert remote_tenant.lender.get_metric("recalled_pages_total") == 0


def test_drain_shows_progress_and_can_be_undone(fleet, remote_tenant):
    lender = remote_tenant.lender
    lines = lender.run_command("drain", "--notice", "5s").stdout.splitlines()
    assert "MiB still lent" in lines[0] and "shop-lender: drained" in lines[-1]
    assert (lender.get_status()["draining"], lender.get_status()["lent_pages"]) == (True, 0)
    assert "draining" in remote_tenant.server.run_command("status").stdout
    lender.run_command("drain", "--undo")
    wait_until(lambda: lender.get_status()["lent_pages"] > 0, "a new lease")
    fleet.wait_until_exact()


def test_reserve_finds_the_tenant_and_respects_floors(fleet):
    home = fleet.add_server("home", make_tenant("sale", "8MiB"))
    donor = fleet.add_server("donor", make_tenant("archive", "32MiB", floor="24MiB"))
    fleet.start()
    assert "home: " in donor.run_command("reserve", "sale", "30 mb", "--for", "1h 30m").stdout
    wait_until(lambda: home.get_tenant_status("sale")["remote_pages"] == 8, "the donor's idle pages")
    assert donor.get_tenant_status("archive")["local_pages"] == 24
    assert 5000 < home.get_tenant_status("sale")["reserved_seconds"] <= 5400
    donor.run_command("reserve", "sale", "0")
    assert home.get_tenant_status("sale")["reserved_pages"] == 0
    assert 'no server has a tenant "sail"' in donor.run_command("reserve", "sail", "0", expected_code=2).stderr
    assert 'no server "other"' in donor.run_command("drain", "--node", "other", expected_code=2).stderr


def test_commands_need_the_cluster_key(fleet):
    for name in ("new", "old", "other"):
        (fleet.directory / name).write_text(name * 16)
    server = fleet.add_server("a", make_tenant("shop", "8MiB"),
                              node={"cluster_key_file": "new", "secondary_cluster_key_file": "old"})
    fleet.start()
    drain = ["drain", "--admin", server.admin_address]
    assert "requires the cluster key" in run_memtide(*drain, expected_code=1).stderr
    refusal = run_memtide(*drain, "--key-file", fleet.directory / "other", expected_code=1).stderr
    assert "different cluster key" in refusal
    assert not server.get_status()["draining"]
    run_memtide(*drain, "--key-file", fleet.directory / "old")
    assert server.get_status()["draining"]
