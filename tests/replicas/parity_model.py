"""Compares mirrors with XOR parity over stripes of segments at different lenders. See journal/replicas.md.

A mirror is a stripe of one segment. Lifetimes and read latencies are log-normal.
"""

import random
import statistics

STRIPE_SIZES = (1, 2, 4, 8)
SAMPLE_COUNT = 100_000
LIFETIME_SIGMAS = (0.25, 1.0)  # Segments that are evicted in order, and ones that overwrites and expiry empty.
LATENCY_SIGMA = 0.6  # The p99 is four times the median.
BORROWED_SHARES = (0.5, 0.7, 0.8, 0.9)  # Of the idle memory.


def compute_pinned_overhead(stripe_size: int, sigma: float, generator: random.Random) -> float:
    """The extra memory for each live byte, if the slots of a stripe stay until its last segment dies."""
    stripes = [[generator.lognormvariate(0, sigma) for _ in range(stripe_size)] for _ in range(SAMPLE_COUNT)]
    return (stripe_size + 1) * sum(max(stripe) for stripe in stripes) / sum(sum(stripe) for stripe in stripes) - 1


def compute_transfer_count(stripe_size: int) -> float:
    """For each segment, if its slot is freed at once. Each death but a stripe's last reads the segment and the
    parity, and writes the parity. The stripe is then not refilled."""
    return 1 + 1 / stripe_size + 3 * (stripe_size - 1) / stripe_size


def compute_shrinking_overhead(stripe_size: int, sigma: float, generator: random.Random) -> float:
    """The extra memory in that case: the parity stays until the last segment dies."""
    return (compute_pinned_overhead(stripe_size, sigma, generator) + 1) / (stripe_size + 1)


def compute_degraded_p99(stripe_size: int, generator: random.Random) -> float:
    """In median reads. A get of an item at a failed lender waits for all other members of its stripe."""
    latencies = [max(generator.lognormvariate(0, LATENCY_SIGMA) for _ in range(stripe_size))
                 for _ in range(SAMPLE_COUNT)]
    return statistics.quantiles(latencies, n=100)[-1]


def print_comparison() -> None:
    generator = random.Random(1)
    print("| Stripe | Racks | Memory, pinned | Memory, updated | Transfers, updated | Degraded reads | Their p99 "
          f"| Covered at {', '.join(f'{share:.0%}' for share in BORROWED_SHARES)} borrowed |")
    for size in STRIPE_SIZES:
        pinned = [compute_pinned_overhead(size, sigma, generator) for sigma in LIFETIME_SIGMAS]
        updated = [compute_shrinking_overhead(size, sigma, generator) for sigma in LIFETIME_SIGMAS]
        covered = [min(1, (1 - share) / share / updated[-1]) for share in BORROWED_SHARES]
        print(f"| {size} + 1 | {size + 1} | {pinned[0]:.0%} to {pinned[1]:.0%} | {updated[0]:.0%} to {updated[1]:.0%} "
              f"| {compute_transfer_count(size):.1f} | {size} | {compute_degraded_p99(size, generator):.1f} "
              f"| {', '.join(f'{share:.0%}' for share in covered)} |")


if __name__ == "__main__":
    print_comparison()
