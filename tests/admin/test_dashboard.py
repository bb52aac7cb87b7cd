"""The dashboard in headless Chromium. Each test leaves dashboard.png in its temporary directory."""

import os
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from support.fleet import make_tenant
from support.processes import wait_until
from support.remote_tenant import RemoteTenant

MARKUP_NAME = "<img src=x onerror=alert(1)> &amp; +%"


@pytest.fixture
def browser(fleet):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
                 "disable-component-update", "disable-sync", "disable-dev-shm-usage", "no-proxy-server",
                 "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "window-size=1400,1400",
                 f"user-data-dir={fleet.directory / 'profile'}"]:
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    service = Service(shutil.which("chromedriver"), port=fleet.reserve_port())
    with webdriver.Chrome(service=service, options=options) as driver:
        yield driver
        driver.save_screenshot(str(fleet.directory / "dashboard.png"))
        # This includes every request that the content security policy has blocked.
        assert driver.get_log("browser") == []


def get_text(browser, element_id):
    return browser.find_element(By.ID, element_id).text


def get_rows(browser, section_id):
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map(row => [...row.cells].map(c => c.textContent))",
        f"#{section_id} tbody tr")


def get_chart_series(browser, canvas_id):
    return browser.execute_script(
        "return Object.fromEntries(Chart.getChart(arguments[0]).data.datasets.map(s => [s.label, s.data]))", canvas_id)


def test_shows_a_borrower_on_another_server(fleet, browser):
    tenant = RemoteTenant(fleet, MARKUP_NAME)
    title = f"{MARKUP_NAME} @ {tenant.server.name}"
    client = tenant.server.connect(MARKUP_NAME)
    keys = [f"key:{index}" for index in range(2000)]
    client.set_many(dict.fromkeys(keys, b"v" * 1000))
    browser.get(f"http://{tenant.lender.admin_address}/")
    wait_until(lambda: len(get_rows(browser, "tenants")) == 2, "the tenant table")
    browser.execute_script("[...document.querySelectorAll('#tenants td')].find(c => c.title === arguments[0]).click()",
                           MARKUP_NAME)
    wait_until(lambda: get_text(browser, "details-title") == title, "the selected tenant")
    wait_until(lambda: client.get_many(keys) and get_chart_series(browser, "curve-chart")["Estimate"], "the curve")

    curve = get_chart_series(browser, "curve-chart")
    assert curve["Size"][0]["x"] == 8 and curve["Held now"][0]["x"] >= 32
    wait_until(lambda: any(point["y"] >= 32 for point in get_chart_series(browser, "memory-chart")["With remote"]))
    assert [row[:2] for row in get_rows(browser, "leases")] == [[tenant.lender.name, title]]
    assert any(row[1:4:2] == ["borrow", title] and row[5] for row in get_rows(browser, "trades"))
    assert browser.find_elements(By.TAG_NAME, "img") == []


def test_pages_sorts_and_filters_3000_tenants(fleet, browser):
    for server_index in range(6):
        tenants = [make_tenant(f"tenant-{500 * server_index + index}", "64KiB") for index in range(500)]
        fleet.add_server(f"server-{server_index}", *tenants, node={"page_size": "16KiB", "worker_threads": 1},
                         trading={"mode": "off"})
    fleet.start()
    browser.get(f"http://{fleet.servers[0].admin_address}/")
    wait_until(lambda: "1–10 of 3000" in get_text(browser, "tenants"), "the first page")

    browser.find_element(By.XPATH, "//*[@id='tenants']//button[.='Tenant']").click()
    browser.find_element(By.XPATH, "//*[@id='tenants']//button[.='Next']").click()
    assert [row[0] for row in get_rows(browser, "tenants")] == [f"tenant-{index}" for index in range(10, 20)]
    browser.find_element(By.ID, "filter").send_keys("TENANT-2999")
    wait_until(lambda: get_text(browser, "details-title") == "tenant-2999 @ server-5", "the filtered tenant")
    assert [row[0] for row in get_rows(browser, "servers")] == ["server-5"]


def test_a_page_cannot_send_commands(fleet, browser):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    browser.get(f"http://{server.admin_address}/")
    status = browser.execute_script("""
        const {nonce} = await (await fetch('/v1/nonce')).json();
        const options = {method: 'POST', headers: {'Memtide-Nonce': nonce}, body: '{"notice": "1m"}'};
        return (await fetch('/v1/drain', options)).status;""")
    assert status == 403 and not server.get_status()["draining"]
    assert "403" in wait_until(lambda: browser.get_log("browser"))[0]["message"]
