"""Values that fill memory whether or not a tenant compresses, and a way to have values compressed."""

import hashlib

from support.fleet import Server
from support.processes import wait_until


def make_incompressible_value(seed: str, byte_count: int) -> bytes:
    return hashlib.shake_128(seed.encode()).digest(byte_count)


def compress_stored_values(server: Server, tenant_name: str) -> None:
    """Fills the tenant until the values that it has now are compressed, and deletes the filler."""
    client = server.connect(tenant_name)
    filler = make_incompressible_value("filler", 1000)
    key_count = int(0.8 * server.get_metric("tenant_size_bytes", tenant_name)) // len(filler)
    keys = [f"filler:{index}" for index in range(key_count)]
    assert client.set_many(dict.fromkeys(keys, filler)) == []
    wait_until(lambda: server.get_metric("tenant_compression_saved_bytes", tenant_name) > 0, "a compressed value")
    assert client.delete_many(keys, noreply=False)
