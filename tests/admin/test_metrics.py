"""/metrics and the example alert rules, with a real Prometheus."""

import http.client
import json
import re
import subprocess
import urllib.parse

import pytest

from support.certificates import issue_certificate
from support.fleet import make_tenant
from support.processes import SOURCE_DIRECTORY, start_process, wait_until

ALERT_RULES = SOURCE_DIRECTORY / "packaging/alerts.yml"
TENANT_NAME = 'café "a\\b"} 1'


@pytest.fixture
def server(fleet):
    fleet.add_server("a", make_tenant(TENANT_NAME, "8MiB"), make_tenant("other", "8MiB"))
    fleet.start()
    return fleet.servers[0]


def query_prometheus(address, expression):
    """Returns the series of an instant query; none while Prometheus is starting."""
    connection = http.client.HTTPConnection(address, timeout=60)
    try:
        connection.request("GET", "/api/v1/query?" + urllib.parse.urlencode({"query": expression}))
        response = connection.getresponse()
        return json.load(response)["data"]["result"] if response.status == 200 else []
    except ConnectionError:
        return []
    finally:
        connection.close()


def test_promtool_accepts_the_metrics(server):
    subprocess.run(["promtool", "check", "metrics"], input=server.send_request("/metrics")[1], text=True, check=True)


def test_the_alert_rules_fire_for_their_incidents():
    subprocess.run(["promtool", "test", "rules", SOURCE_DIRECTORY / "tests/admin/alerts_test.yml"], check=True)


def test_the_alert_rules_are_valid_and_documented(remote_tenant, tmp_path):
    remote_tenant.server.config["tenant"][0].update(issue_certificate(tmp_path, "server").get_tenant_keys())
    remote_tenant.server.config["tenant"][0]["warm_from"] = remote_tenant.lender.get_tenant_config("archive")["listen"]
    remote_tenant.server.apply_config()
    subprocess.run(["promtool", "check", "rules", ALERT_RULES], check=True)
    rules = ALERT_RULES.read_text()
    exported_names = set(re.findall(r"(?m)^\w+", remote_tenant.server.send_request("/metrics")[1]))
    assert set(re.findall(r"memtide_\w+", rules)) <= exported_names
    manual = (SOURCE_DIRECTORY / "docs/operations.md").read_text()
    assert [name for name in re.findall(r"alert: (\w+)", rules) if name not in manual] == []


def test_prometheus_scrapes_and_alerts(fleet, server):
    server.connect(TENANT_NAME).get_many(["a", "b", "c"])
    config_path = fleet.directory / "prometheus.yml"
    config_path.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ALERT_RULES)],
        "scrape_configs": [{"job_name": "memtide", "static_configs": [{"targets": [server.admin_address]}]}],
    }))
    server.config["tenant"][1]["floor"] = "9MiB"
    server.reload()
    address = fleet.reserve_address()
    with start_process("prometheus", f"--config.file={config_path}", f"--web.listen-address={address}",
                       f"--storage.tsdb.path={fleet.directory / 'tsdb'}") as prometheus:
        try:
            [series] = wait_until(lambda: query_prometheus(address, "memtide_tenant_misses_total > 0"), "a scrape")
            alerts = wait_until(lambda: query_prometheus(address, 'ALERTS{alertstate="firing"}'), "an alert")
        finally:
            prometheus.kill()
    assert (series["metric"]["tenant"], series["value"][1]) == (TENANT_NAME, "3")
    assert [alert["metric"]["alertname"] for alert in alerts] == ["MemtideReloadRejected"]
