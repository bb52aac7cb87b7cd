"""Borrowed memory shows nothing of a tenant's keys and values, on the network or at the lender."""

import random
from pathlib import Path

from faults.fault_fleet import FaultFleet
from faults.fault_proxy import CLEARTEXT_MARKER
from support.fleet import Server
from support.processes import wait_until

PAGE_BYTES = 64 * 1024
MAX_MAPPING_BYTES = 128 << 20  # Larger mappings are a sanitizer's reservations. The lender's pool is 25 MiB.


def count_in_memory(server: Server, marker: bytes) -> int:
    assert server.process is not None
    process_directory = Path(f"/proc/{server.process.pid}")
    count = 0
    with (process_directory / "mem").open("rb", buffering=0) as memory:
        for line in (process_directory / "maps").read_text().splitlines():
            address_range, permissions = line.split()[:2]
            start, end = (int(address, 16) for address in address_range.split("-"))
            if permissions.startswith("rw") and end - start <= MAX_MAPPING_BYTES:
                memory.seek(start)
                count += memory.read(end - start).count(marker)
    return count


def test_keys_and_values_are_hidden_from_the_network_and_the_lender(tmp_path):
    generator = random.Random(1)
    marker = CLEARTEXT_MARKER.encode()
    with FaultFleet(tmp_path, PAGE_BYTES) as fleet:
        borrower = fleet.add_proxied_server(fleet.make_tenant("shop", 40, 40))
        lender = fleet.add_proxied_server(fleet.make_tenant("archive", 400, 40))
        fleet.start()
        borrower.run_command("reserve", "shop", fleet.format_pages(200), "--for", "1h")
        wait_until(lambda: borrower.get_tenant_status("shop")["remote_pages"] >= 160, "remote pages")
        client = borrower.connect("shop")
        items: dict[str, bytes] = {}

        def store_and_read_items() -> bool:
            batch = {f"{CLEARTEXT_MARKER}{len(items) + index}": marker + generator.randbytes(1000)
                     for index in range(250)}
            assert client.set_many(batch) == []
            items.update(batch)
            assert client.get_many(generator.sample(list(items), 200)).items() <= items.items()
            return borrower.get_metric("tenant_remote_hits_total", "shop") > 200

        wait_until(store_and_read_items, "200 remote hits")
        lender.connect("archive").set("key", b"a value of the lender's own tenant")
        with fleet.pause_server(lender):
            assert count_in_memory(lender, b"a value of the lender's own tenant") > 0
            assert (count_in_memory(lender, marker), fleet.proxy.get_cleartext_count()) == (0, 0)
