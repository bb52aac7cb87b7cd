"""Values that fill memory whether or not a tenant compresses."""

import hashlib


def make_incompressible_value(seed: str, byte_count: int) -> bytes:
    return hashlib.shake_128(seed.encode()).digest(byte_count)
