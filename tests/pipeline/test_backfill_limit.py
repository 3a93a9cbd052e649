from types import SimpleNamespace

import pytest

from stagewire.pipeline.head.attempt_table import _count_blocking_tokens


@pytest.mark.parametrize(("block_count", "expected"), [(30, 0), (25, 100), (15, 200), (5, 300)])
def test_streams_that_block_a_reservation_only_together_allow_a_backfill(block_count, expected):
    attempts = [
        SimpleNamespace(
            spec=SimpleNamespace(sampling=SimpleNamespace(max_tokens=count)), output_count=0, reserved_block_count=10
        )
        for count in (300, 100, 200)
    ]
    assert _count_blocking_tokens(attempts, block_count) == expected
