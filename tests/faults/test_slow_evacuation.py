"""A borrower measures its link during a notice, and starts to vacate in time for that rate."""

from support.processes import wait_until
from support.remote_tenant import RemoteTenant


def test_borrower_on_a_slow_link_starts_to_vacate_early(fleet):
    tenant = RemoteTenant(fleet)
    tenant.demote_items()
    home = tenant.server
    home.config["trading"]["injected_latency"] = "2s"
    home.write_config()
    home.run_command("reload")
    # At this latency the pages are vacated after 3 s. On a fast link they would stay for 22 s.
    tenant.lender.run_command("drain", "--notice", "24s", "--force", "--no-wait")
    wait_until(lambda: home.get_status()["unreplaced_pages"] > 0, "the evacuation", timeout=18)
    home.kill()
    tenant.lender.kill()
