import numpy as np
import pytest

from stagewire.transport import buffers
from stagewire.transport.buffers import allocate_buffer, join_buffers, split_buffer

SIZE = 2**16


@pytest.fixture(autouse=True)
def pool(monkeypatch):
    monkeypatch.setattr(buffers, "_pools", [[] for _ in buffers._pools])
    return buffers._pools[SIZE.bit_length() - 1]


def create_payload():
    buffer = allocate_buffer(SIZE + 6)
    buffer[:] = bytes(range(256)) * (SIZE // 256) + b"header"
    payload, header = split_buffer(buffer, SIZE)
    assert header == b"header"
    return payload


def test_storage_without_views_is_reused(pool):
    for extra_size in range(100):
        assert len(allocate_buffer(SIZE + extra_size)) == SIZE + extra_size
    assert len(pool) == 1


@pytest.mark.parametrize("derive_view", [memoryview, lambda view: view[8:16], lambda view: np.frombuffer(view, "u1")])
def test_any_remaining_view_prevents_reuse(derive_view):
    view = derive_view(create_payload())
    expected = bytes(view)
    for _ in range(3):
        allocate_buffer(SIZE)[:] = bytes(SIZE)
    assert bytes(view) == expected


def test_pool_is_bounded(pool):
    views = [allocate_buffer(SIZE) for _ in range(50)] + [allocate_buffer(buffers.MAX_POOLED_BYTES + 1)]
    assert len({id(view.obj) for view in views}) == len(views)
    assert [len(storage) // SIZE for storage in pool] == [1] * buffers.MAX_POOLED_COUNT


@pytest.mark.parametrize("exponent", range(14, 21))
def test_each_size_class_is_aligned_bounded_and_reused_beside_the_others(exponent):
    sizes = [2**exponent + extra_size for extra_size in (0, 1, 4096, 4097)] * 8
    views = [allocate_buffer(size) for size in sizes if size <= buffers.MAX_POOLED_BYTES]
    assert all(np.frombuffer(view, "u1").ctypes.data % buffers.CACHE_LINE_BYTES == 0 for view in views)
    assert all(join_buffers(view, bytes(512)).obj is view.obj for view in views)
    assert max(sum(map(len, pool)) for pool in buffers._pools) < 1.05 * buffers.MAX_CLASS_BYTES
    first_id = id(views.pop(0).obj)
    assert id(allocate_buffer(2**exponent).obj) == first_id


@pytest.mark.parametrize("selection", [slice(None), slice(1, None), slice(-1), slice(0)])
@pytest.mark.parametrize("suffix", [b"", b"a longer header", bytes(10_000)], ids=len)
def test_join_concatenates_and_preserves_the_payload(selection, suffix):
    payload = create_payload()
    expected = bytes(payload)
    assert bytes(join_buffers(payload[selection], suffix)) == expected[selection] + suffix
    assert bytes(payload) == expected


def test_whole_payload_is_joined_without_a_copy():
    payload = create_payload()
    assert join_buffers(payload, b"another header").obj is payload.obj
