"""An owner takes its pages back from a neighbor whose index fills them."""

import time

import pytest

from support.fleet import make_tenant
from support.processes import is_sanitizer_build, wait_until
from support.text_connection import TextConnection, format_store


@pytest.mark.skipif(is_sanitizer_build(), reason="stores two million items")
def test_owner_keeps_a_fast_fill_beside_a_holder_of_tiny_items(fleet):
    home = fleet.add_server("home", make_tenant("carts", "64MiB", max_remote="0B", compression="off"),
                            make_tenant("counters", "16MiB", compression="off"))
    fleet.add_server("lender", make_tenant("archive", "160MiB"))
    fleet.start()
    counters = TextConnection(home.get_endpoint("counters"))
    for start in range(0, 1_900_000, 10_000):
        requests = [format_store(b"counter:%d" % index, b"1" * 20, b" noreply")
                    for index in range(start, start + 10_000)]
        assert counters.send_request(b"".join(requests) + b"mn\r\n").startswith(b"MN")
    counters.close()
    wait_until(lambda: home.get_tenant_status("carts")["local_pages"] <= 34, "the loan of the owner's empty half")
    carts = home.connect("carts")
    for batch in range(110):  # 55 MB, at up to 100 MB/s.
        assert carts.set_many({f"cart:{batch}:{index}": b"c" * 5000 for index in range(100)}) == []
        time.sleep(0.005)
    assert int(carts.stats()[b"curr_items"]) == 11_000
