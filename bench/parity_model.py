#!/usr/bin/env python3
"""Compares mirrors with parity across lenders for a remote tier in its steady state.

One segment is uploaded in each step, and dies after a random lifetime. Consecutive segments form a stripe with one
parity slot. A dead segment's slot is still needed to rebuild the others, until the stripe is repacked: its survivors
are read back and join a new stripe, without moving. journal/replica-leases.md has the results.
"""

import random
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

MEAN_LIFETIME = 2000  # In steps, and so the number of live segments.
STEP_COUNT = 200_000
USABLE_SHARE = 3 / 4  # Of the empty pages, for redundancy.

Lifetime = Callable[[random.Random], float]
LIFETIMES: dict[str, Lifetime] = {
    "equal (FIFO)": lambda _: MEAN_LIFETIME,
    "within 25%": lambda generator: generator.uniform(0.75, 1.25) * MEAN_LIFETIME,
    "exponential": lambda generator: generator.expovariate(1 / MEAN_LIFETIME),
}


@dataclass
class Costs:
    extra_slots: float  # For each live segment.
    transfers: float  # Segments over the network, for each one uploaded.


def simulate_parity(width: int, max_dead_count: int, draw_lifetime: Lifetime) -> Costs:
    """Repacks a stripe of `width` segments when `max_dead_count` of them have died."""
    generator = random.Random(1)
    deaths: dict[int, list[int]] = defaultdict(list)
    stripes: dict[int, set[int]] = {}  # By live segment. The open stripe's parity is in local memory.
    open_stripe: set[int] = set()
    slot_count = transfer_count = slot_steps = live_steps = 0
    for step in range(STEP_COUNT):
        deaths[step + 1 + int(draw_lifetime(generator))].append(step)
        slot_count += 1
        transfer_count += 1
        unprotected = [step]
        for segment in deaths.pop(step, []):
            stripe = stripes.pop(segment, None)
            if stripe is None:
                unprotected.remove(segment)
                slot_count -= 1
                continue
            stripe.remove(segment)
            if stripe is open_stripe:
                slot_count -= 1
                transfer_count += 1
            elif width - len(stripe) >= max_dead_count:
                slot_count -= width - len(stripe) + 1
                transfer_count += len(stripe)
                for survivor in stripe:
                    del stripes[survivor]
                unprotected.extend(sorted(stripe))
        for segment in unprotected:
            open_stripe.add(segment)
            stripes[segment] = open_stripe
            if len(open_stripe) == width:
                open_stripe = set()
                slot_count += 1
                transfer_count += 1
        if step >= STEP_COUNT // 10:
            slot_steps += slot_count
            live_steps += len(stripes)
    return Costs(slot_steps / live_steps - 1, transfer_count / STEP_COUNT)


def print_row(scheme: str, lifetime: str, costs: Costs) -> None:
    borrowed_share = USABLE_SHARE / (USABLE_SHARE + costs.extra_slots)
    print(f"| {scheme} | {lifetime} | {costs.extra_slots:.0%} | {costs.transfers:.2f} | {borrowed_share:.0%} |")


def main() -> None:
    print("| Scheme | Lifetimes | Extra memory | Transfers for each upload | Complete up to this share of idle memory |")
    print("| --- | --- | --- | --- | --- |")
    print_row("Mirror", "any", Costs(extra_slots=1, transfers=2))
    for width, max_dead_count in [(4, 1), (4, 2), (4, 4), (8, 4), (8, 8)]:
        for name, draw_lifetime in LIFETIMES.items():
            print_row(f"{width}+1, repacked at {max_dead_count} dead", name,
                      simulate_parity(width, max_dead_count, draw_lifetime))


if __name__ == "__main__":
    main()
