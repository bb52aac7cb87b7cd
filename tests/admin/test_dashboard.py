"""The dashboard in headless Chromium. Each test leaves dashboard.png in its temporary directory."""

import http.server
import json
import mimetypes
import os
import re
import shutil
import signal
import socket
import threading
import time
from contextlib import ExitStack

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from support.fleet import make_tenant, split_address
from support.moves import add_server, move_tenant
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
        # A server that is killed during a request causes a 502.
        assert [entry for entry in driver.get_log("browser") if "status of 502" not in entry["message"]] == []


def get_text(browser, element_id):
    return browser.find_element(By.ID, element_id).text


def get_rows(browser, section_id):
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map(row => [...row.cells].map(c => c.textContent))",
        f"#{section_id} tbody tr")


def get_chart_series(browser, canvas_id):
    return browser.execute_script(
        "return Object.fromEntries(Chart.getChart(arguments[0]).data.datasets.map(s => [s.label, s.data]))", canvas_id)


def click_button(browser, section_id, title):
    browser.find_element(By.XPATH, f"//*[@id='{section_id}']//button[.='{title}']").click()


def get_names(browser, section_id="tenants"):
    return [row[0] for row in get_rows(browser, section_id)]


class MockFleet(http.server.ThreadingHTTPServer):
    """Serves a real server's page and documents, with 30 tenants whose figures the test changes."""

    def __init__(self, server):
        super().__init__(("127.0.0.1", 0), MockFleetHandler)
        self.backend = server
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.fleet = server.get_json("/v1/fleet")
        for holder in (self.fleet, self.fleet["servers"][0]):
            holder["tenants"] = [holder["tenants"][0] | {"name": f"tenant-{index}"} for index in range(30)]
        self.details = {"curve": [], "history": []}
        self.request_count = 0
        self.set_ranking(range(30))

    def set_ranking(self, indexes):
        for rank, index in enumerate(indexes):
            self.fleet["tenants"][index]["capacity_misses_per_second"] = 1000 - rank

    def wait_for_refresh(self):
        request_count = self.request_count
        wait_until(lambda: self.request_count >= request_count + 2, "a refresh")


class MockFleetHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        path = self.path.split("?")[0]
        document = {"/v1/fleet": self.server.fleet, "/v1/tenant": self.server.details}.get(path)
        self.server.request_count += path == "/v1/fleet"
        self.send_response(200)
        self.send_header("Content-Type", mimetypes.guess_type(path)[0] or "text/html")
        self.end_headers()
        body = json.dumps(document) if document else self.server.backend.send_request(self.path)[1]
        self.wfile.write(body.encode())


@pytest.fixture
def mock_fleet(fleet, browser):
    """The browser shows it."""
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    with MockFleet(server) as mock:
        threading.Thread(target=mock.serve_forever).start()
        try:
            browser.get(mock.url)
            wait_until(lambda: get_text(browser, "details-title") == "tenant-0 @ a", "the first tenant")
            yield mock
        finally:
            browser.save_screenshot(str(fleet.directory / "mock.png"))
            browser.get("about:blank")
            mock.shutdown()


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
    wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, ".charts:not(.empty)"), "the charts")
    wait_until(lambda: client.get_many(keys) and get_chart_series(browser, "curve-chart")["Estimate"], "the curve")

    curve = get_chart_series(browser, "curve-chart")
    assert curve["Size"][0]["x"] == 8 and curve["Held now"][0]["x"] >= 32
    wait_until(lambda: any(point["y"] >= 32 for point in get_chart_series(browser, "memory-chart")["With remote"]))
    assert [row[:2] for row in get_rows(browser, "leases")] == [[tenant.lender.name, title]]
    assert any(row[1:4:2] == ["borrow", title] and row[5] for row in get_rows(browser, "trades"))
    assert browser.find_elements(By.TAG_NAME, "img") == []

    browser.find_element(By.ID, "filter").send_keys("archive")
    wait_until(lambda: get_names(browser) == ["archive"], "the lending tenant")
    assert get_names(browser, "leases") == [tenant.lender.name]


def test_pages_sorts_and_filters_3000_tenants(fleet, browser):
    for server_index in range(6):
        tenants = [make_tenant(f"tenant-{500 * server_index + index}", "64KiB") for index in range(500)]
        fleet.add_server(f"server-{server_index}", *tenants, node={"page_size": "16KiB", "worker_threads": 1},
                         trading={"mode": "off"})
    fleet.start()
    browser.get(f"http://{fleet.servers[0].admin_address}/")
    wait_until(lambda: "1–10 of 3000" in get_text(browser, "tenants"), "the first page")

    click_button(browser, "tenants", "Tenant")
    click_button(browser, "tenants", "Next")
    wait_until(lambda: get_names(browser) == [f"tenant-{index}" for index in range(10, 20)], "the second page")
    browser.find_element(By.ID, "filter").send_keys("TENANT-29")
    wait_until(lambda: "1–10 of 111" in get_text(browser, "tenants"), "the first page of the search")
    browser.find_element(By.ID, "filter").send_keys("99")
    wait_until(lambda: get_text(browser, "details-title") == "tenant-2999 @ server-5", "the filtered tenant")
    assert [row[0] for row in get_rows(browser, "servers")] == ["server-5"]


def test_a_dead_server_leaves_a_lasting_notice_and_an_unknown_hit_ratio(fleet, browser):
    entry, dead = (fleet.add_server(name, make_tenant("sale", "8MiB"), make_tenant(f"own-{name}", "24MiB"))
                   for name in ("entry", "lost"))
    fleet.start()
    browser.get(f"http://{entry.admin_address}/#tenant=sale&node=lost")
    wait_until(lambda: ["sale", "2 shards"] in [row[:2] for row in get_rows(browser, "tenants")], "one row for both")
    dead.kill()
    wait_until(lambda: "is dead" in get_text(browser, "problems"), "the notice")
    browser.refresh()
    notice = wait_until(lambda: get_text(browser, "problems"), "the notice on a new page")
    assert re.match(r"lost is dead since \d\d:\d\d\. .* 32 MiB and its tenants: own-lost, sale\.", notice)
    assert ["sale", "1 of 2 shards"] in [row[:2] for row in get_rows(browser, "tenants")]
    assert "no server that answers" in get_text(browser, "details")
    assert "Unknown until the server answers" in get_text(browser, "trades")

    client = entry.connect("sale")
    client.set("key", b"value")
    wait_until(lambda: client.get("key") and "Hit ratio\n–\n100.0% without 1 of 2" in get_text(browser, "totals"))
    entry.run_command("forget", "lost")
    wait_until(lambda: get_text(browser, "problems") == "", "the end of the notice")


def test_a_stopped_server_without_tenants_leaves_the_hit_ratio(fleet, browser):
    entry, spare = fleet.add_server("entry", make_tenant("shop", "8MiB")), fleet.add_server("spare")
    fleet.start()
    spare.stop()
    browser.get(f"http://{entry.admin_address}/")
    wait_until(lambda: "spare is stopped" in get_text(browser, "problems"), "the notice")
    assert get_text(browser, "problems").endswith(". It had no tenants.")
    client = entry.connect("shop")
    client.set("key", b"value")
    wait_until(lambda: client.get("key") and "Hit ratio\n100.0%" in get_text(browser, "totals"), "the hit ratio")


def test_the_panel_follows_a_moved_shard(fleet, browser):
    entry, source = (add_server(fleet, name, make_tenant("sale", "8MiB")) for name in ("entry", "source"))
    destination = add_server(fleet, "target")
    fleet.start()

    def wait_for_charts(server):
        wait_until(lambda: get_text(browser, "details-title") == f"sale @ {server.name}"
                   and browser.find_elements(By.CSS_SELECTOR, ".charts:not(.empty)"), f"the charts at {server.name}")

    url = f"http://{entry.admin_address}/#tenant=sale&node=source"
    browser.get(url)
    wait_for_charts(source)
    move_tenant("sale", source, destination)
    wait_for_charts(destination)
    assert browser.current_url.endswith("node=target")
    browser.get("about:blank")
    source.stop()
    browser.get(url)
    wait_for_charts(destination)
    # The page may have asked the source before it learned of the move.
    assert all("status of 502" in entry["message"] for entry in browser.get_log("browser"))


def test_pages_on_a_paused_server_leave_the_others_current(fleet, browser):
    entry, paused = (fleet.add_server(name, make_tenant(f"own-{name}", "8MiB")) for name in ("entry", "paused"))
    fleet.start()
    browser.get(f"http://{entry.admin_address}/#tenant=own-entry")
    wait_until(lambda: "Updated at" in get_text(browser, "data-age"))
    paused.pause()
    with ExitStack() as stack:
        for _ in range(40):  # The requests of 20 other pages.
            connection = stack.enter_context(socket.create_connection(split_address(entry.admin_address)))
            connection.sendall(b"GET /v1/trades?node=paused HTTP/1.1\r\n\r\n")
        wait_until(lambda: "paused" in get_text(browser, "problems") and "Updated at" in get_text(browser, "data-age"),
                   "a refresh during the pause", timeout=20)
    paused.send_signal(signal.SIGCONT)


def test_a_frozen_server_shows_the_age_of_the_figures(fleet, browser):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    browser.set_window_size(1000, 500)
    browser.get(f"http://{server.admin_address}/")
    wait_until(lambda: "Updated at" in get_text(browser, "data-age"))
    browser.execute_script("scrollTo(0, document.body.scrollHeight)")
    server.send_signal(signal.SIGSTOP)
    wait_until(lambda: re.search(r"are \d+ s old", get_text(browser, "data-age")), "the age", timeout=20)
    assert browser.execute_script(
        "return scrollY > 0 && document.getElementById('data-age').getBoundingClientRect().top >= 0")
    server.send_signal(signal.SIGCONT)
    wait_until(lambda: "Updated at" in get_text(browser, "data-age"))


def test_a_scanning_tenant_does_not_lead(fleet, browser):
    server = fleet.add_server("a", make_tenant("a-scanner", "8MiB"), make_tenant("short", "8MiB"),
                              node={"page_size": "64KiB"}, trading={"mode": "off"})
    fleet.start()
    scanner, short = server.connect("a-scanner"), server.connect("short")
    browser.get(f"http://{server.admin_address}/")
    keys = [f"key:{index}" for index in range(1500)]

    def is_short_tenant_first():
        scanner.get_many([f"{time.monotonic()}:{index}" for index in range(3000)])
        short.set_many({key: os.urandom(8000) for key in set(keys) - set(short.get_many(keys))})
        return get_names(browser) == ["short", "a-scanner"]

    wait_until(is_short_tenant_first)
    assert server.get_tenant_status("a-scanner")["capacity_misses_per_second"] == 0


def test_the_url_keeps_the_view(mock_fleet, browser):
    browser.find_element(By.ID, "filter").send_keys("tenant-2")
    click_button(browser, "tenants", "Tenant")
    click_button(browser, "tenants", "Next")
    wait_until(lambda: browser.find_elements(By.LINK_TEXT, "tenant-29"))[0].click()
    wait_until(lambda: get_text(browser, "details-title") == "tenant-29 @ a")
    browser.refresh()
    wait_until(lambda: get_text(browser, "details-title") == "tenant-29 @ a" and get_names(browser) == ["tenant-29"])
    assert browser.find_element(By.ID, "filter").get_property("value") == "tenant-2"
    browser.back()
    wait_until(lambda: get_text(browser, "details-title") == "tenant-2 @ a")
    for _ in range(3):
        browser.back()
    wait_until(lambda: get_text(browser, "details-title") == "tenant-0 @ a" and "of 30" in get_text(browser, "tenants"))
    assert browser.find_element(By.ID, "filter").get_property("value") == ""


def test_a_refresh_keeps_the_focus_the_selected_text_and_the_charted_tenant(mock_fleet, browser):
    browser.find_element(By.LINK_TEXT, "tenant-0").send_keys(Keys.TAB)
    mock_fleet.set_ranking(reversed(range(30)))
    mock_fleet.wait_for_refresh()
    browser.switch_to.active_element.send_keys(Keys.TAB)
    assert browser.switch_to.active_element.text == "tenant-2"

    browser.execute_script("getSelection().selectAllChildren(document.activeElement); document.activeElement.blur()")
    mock_fleet.wait_for_refresh()
    assert browser.execute_script("return getSelection().toString()") == "tenant-2"
    browser.execute_script("getSelection().removeAllRanges()")
    wait_until(lambda: get_names(browser)[0] == "tenant-29", "the new order")
    assert get_text(browser, "details-title") == "tenant-0 @ a"


def test_a_click_survives_a_refresh_while_the_button_is_down(mock_fleet, browser):
    webdriver.ActionChains(browser).click_and_hold(browser.find_element(By.LINK_TEXT, "tenant-3")).perform()
    mock_fleet.set_ranking(reversed(range(30)))
    mock_fleet.wait_for_refresh()
    webdriver.ActionChains(browser).release().perform()
    wait_until(lambda: get_text(browser, "details-title") == "tenant-3 @ a")


def test_rows_are_sorted_again_after_a_tap(mock_fleet, browser):
    browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    point = browser.execute_script("""
        arguments[0].scrollIntoView({block: 'center'});
        const {x, y} = arguments[0].getBoundingClientRect();
        return {x: x + 5, y: y + 5};""", browser.find_element(By.LINK_TEXT, "tenant-3"))
    browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchStart", "touchPoints": [point]})
    browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})
    wait_until(lambda: get_text(browser, "details-title") == "tenant-3 @ a", "the tapped tenant")
    mock_fleet.set_ranking(reversed(range(30)))
    wait_until(lambda: get_names(browser)[0] == "tenant-29", "the new order")


def test_a_long_history_has_clock_times_and_its_peak(mock_fleet, browser):
    ages = [*range(6 * 3600 + 300, 300, -60), *range(300, 0, -1)]
    mock_fleet.details["history"] = [
        {"age_seconds": age, "local_pages": 8, "remote_pages": 0, "misses_per_second": 100,
         "peak_misses_per_second": 9000 if age == 7200 else 100, "peak_misses_without_trading": 100} for age in ages]
    series = wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, ".charts:not(.empty)")
                        and get_chart_series(browser, "misses-chart")["Measured"])
    assert max(point["y"] for point in series) == 9000
    labels = browser.execute_script("return Chart.getChart('misses-chart').scales.x.ticks.map(tick => tick.label)")
    assert len(labels) >= 3 and all(re.fullmatch(r"\d\d:00", label) for label in labels)


def test_a_phone_in_dark_mode_shows_a_name_beside_its_figures(mock_fleet, browser):
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True})
    browser.execute_cdp_cmd("Emulation.setEmulatedMedia",
                            {"features": [{"name": "prefers-color-scheme", "value": "dark"}]})
    get_visible_cells = """
        document.querySelector('#tenants .scroller').scrollLeft = arguments[0];
        return [...document.querySelectorAll('#tenants th')].filter((cell) => {
          const {left, right, width} = cell.getBoundingClientRect();
          return width > 0 && left >= 0 && right <= 390;
        }).map((cell) => cell.textContent);"""
    assert browser.execute_script(get_visible_cells, 0)[:3] == ["Tenant", "Hit ratio", "Misses/s"]
    assert {"Tenant", "Utility"} <= set(browser.execute_script(get_visible_cells, 10_000))
    wait_until(lambda: browser.execute_script("return document.documentElement.scrollWidth") <= 390)
    assert browser.execute_script("return getComputedStyle(document.body).backgroundColor") == "rgb(17, 22, 28)"


def list_cut_numbers(browser):
    """Returns the text of each painted number of which only a part is the topmost content, after the next frame."""
    return browser.execute_script("""
        await new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)));
        return [...document.querySelectorAll('#tenants td.number')].filter((cell) => {
          const range = document.createRange();
          range.selectNodeContents(cell);
          const {left, right, top, bottom} = range.getBoundingClientRect();
          const isShown = (x) => document.elementFromPoint(x, (top + bottom) / 2) === cell;
          return getComputedStyle(cell).color !== 'rgba(0, 0, 0, 0)' && isShown(left + 1) !== isShown(right - 1);
        }).map((cell) => cell.textContent);""")


def test_a_phone_shows_no_part_of_a_number(mock_fleet, browser):
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True})
    for tenant in mock_fleet.fleet["tenants"]:
        tenant.update(hit_ratio=0.733, misses_per_second=3590, misses_avoided_per_second=3590, gets_per_second=13_400)
    wait_until(lambda: "73.3%" in get_rows(browser, "tenants")[0])
    browser.execute_script("document.getElementById('tenants').scrollIntoView()")
    hit_ratio = browser.find_element(By.XPATH, "//td[.='73.3%']")
    assert hit_ratio.value_of_css_property("color") != "rgba(0, 0, 0, 0)"
    for offset in range(0, 100, 10):
        browser.execute_script("document.querySelector('#tenants .scroller').scrollLeft = arguments[0]", offset)
        assert list_cut_numbers(browser) == [], f"scrollLeft is {offset}"
    browser.execute_script("document.querySelector('#tenants th button').focus()")
    for _ in range(8):
        browser.switch_to.active_element.send_keys(Keys.TAB)
        assert list_cut_numbers(browser) == []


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
