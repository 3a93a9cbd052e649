"""Which member each node probes in a period."""

import functools
import itertools
import math

import xxhash


def compute_target_index(local_index: int, member_count: int, period_index: int) -> int:
    """Return the successor of `local_index` in a pseudorandom cycle through all members, chosen by `period_index`.

    Nodes that agree on the members and on the time therefore probe every member exactly once in each period, and
    their contacts form a connected graph. Nodes that disagree choose independent random targets, as in SWIM.
    """
    prime = _find_next_prime(member_count)
    remainder, offset = divmod(xxhash.xxh3_64_intdigest(str(period_index).encode()), prime)
    step = 1 + remainder % (prime - 1)
    # Adding `step` visits every residue. The modular inverse (with 0 for 0) relabels the residues in each period,
    # which gives the union of a few cycles a logarithmic diameter.
    inverse_exponent = prime - 2
    position = pow(local_index + offset, inverse_exponent, prime)
    while True:
        position += step
        index = (pow(position, inverse_exponent, prime) - offset) % prime
        if index < member_count:
            return index


@functools.lru_cache(maxsize=16)
def _find_next_prime(minimum: int) -> int:
    """Return the lowest odd prime that is at least `minimum`."""
    candidates = itertools.count(max(minimum, 3))
    return next(n for n in candidates if all(n % divisor for divisor in range(2, math.isqrt(n) + 1)))
