"""Saved progress is restored whole from its segments, and leaves none behind."""

import msgspec
import pytest

from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.requests.follower_table import SavedProgress
from stagewire.entry.requests.progress_store import PROGRESS_KEY, SEGMENT_PREFIX, ProgressStore
from stagewire.entry.token_range import TokenRange


class MemoryLog:
    def __init__(self):
        self.values, self.is_full = {}, False

    def pop_metadata(self, key, value_type):
        return msgspec.msgpack.decode(self.values[key], type=value_type) if key in self.values else value_type()

    def list_metadata_keys(self, prefix):
        return [key for key in self.values if key.startswith(prefix)]

    async def update_metadata(self, values, deleted_keys):
        if values and self.is_full:
            raise DiskError("the disk is full")
        self.values = {key: value for key, value in self.values.items() if key not in deleted_keys}
        self.values |= {key: msgspec.msgpack.encode(value) for key, value in values.items()}


class SavedRequests:
    def __init__(self):
        self.log, self.tokens = MemoryLog(), {"first": TokenRange("digest"), "second": TokenRange("digest")}
        self.store = self.create_store()

    def create_store(self):
        return ProgressStore(self.log, lambda: {key: SavedProgress(item, 0.0, 0) for key, item in self.tokens.items()})

    def load_tokens(self):
        return {key: progress.tokens for key, progress in self.create_store().load_progress().items()}

    async def generate_tokens(self, save_count):
        for _ in range(save_count):
            for tokens in self.tokens.values():
                token_ids = list(range(tokens.end_index, tokens.end_index + 20))
                logprobs = [b"%168d" % token_id for token_id in token_ids]
                tokens.extend_range(TokenRange(tokens.digest, tokens.end_index, token_ids, logprobs))
            await self.store.write_progress()
            assert self.log.is_full or self.load_tokens() == self.tokens


@pytest.fixture
async def requests():
    requests = SavedRequests()
    await requests.generate_tokens(10)
    assert len(requests.log.list_metadata_keys(SEGMENT_PREFIX)) == 6
    return requests


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_segments_of_ended_requests_are_deleted(requests, is_restarted):
    if is_restarted:
        requests.store = requests.create_store()
        requests.store.load_progress()
    del requests.tokens["first"]
    await requests.generate_tokens(1)
    assert not any("first" in key for key in requests.log.values)
    requests.tokens.clear()
    await requests.store.write_progress()
    assert not requests.log.values and not requests.store.saved_ids


async def test_tokens_of_another_run_replace_the_segments(requests):
    requests.tokens["first"] = TokenRange("other digest")
    await requests.generate_tokens(5)


async def test_full_disk_deletes_all_tokens_and_a_later_save_restores_them(requests):
    requests.log.is_full = True
    await requests.generate_tokens(1)
    assert not requests.log.values
    requests.log.is_full = False
    await requests.generate_tokens(1)


async def test_missing_segment_leaves_only_the_tokens_before_it(requests):
    requests.tokens["first"].finish_reason = "stop"
    await requests.store.write_progress()
    del requests.log.values[f"{SEGMENT_PREFIX}first/60"]
    assert requests.load_tokens()["first"] == requests.tokens["first"].copy_range(0, 60)


async def test_progress_of_format_4_is_loaded_whole(requests):
    saved = {key: SavedProgress(tokens, 0.0, 0) for key, tokens in requests.tokens.items()}
    requests.log.values = {PROGRESS_KEY: msgspec.msgpack.encode(saved)}
    assert requests.load_tokens() == requests.tokens
