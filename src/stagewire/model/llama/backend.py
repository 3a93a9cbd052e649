"""The `ModelBackend` for `backend = "transformers"`."""

import hashlib
import math

from stagewire.config import ModelConfig
from stagewire.errors import UsageError
from stagewire.model.block_pool import create_block
from stagewire.model.interface import KvBlock
from stagewire.model.llama.architecture import parse_architecture
from stagewire.model.llama.checkpoint import Checkpoint
from stagewire.model.llama.files import (
    CONFIG_FILE,
    open_model_files,
    read_json_file,
    require_file,
)
from stagewire.model.llama.sampling import load_sampler
from stagewire.model.llama.self_test import EXPECTED_ARITHMETIC_DIGEST, check_arithmetic
from stagewire.model.llama.stage import STORAGE_TYPE, LlamaStage
from stagewire.model.llama.tokenizer import TransformersTokenizer


class TransformersBackend:
    is_blocking = True

    def __init__(self, config: ModelConfig) -> None:
        if config.name is None:
            raise UsageError('model.backend "transformers" requires model.name, a hub id or a directory')
        self._files = open_model_files(config.name, config.revision)
        self._architecture = architecture = parse_architecture(
            read_json_file(require_file(self._files, CONFIG_FILE), dict)
        )
        self._stage_layers = architecture.split_layers(config.stage_count)
        self.model_id = config.name
        self.activation_bytes = architecture.hidden_size * STORAGE_TYPE.itemsize
        layer_row_bytes = math.prod(architecture.kv_row_shape) * STORAGE_TYPE.itemsize
        self.kv_bytes_per_token = max(map(len, self._stage_layers)) * layer_row_bytes
        self.max_context_tokens = min(config.max_context_tokens, architecture.max_context_tokens)
        identity = f"{self._files.identity}/{self._stage_layers}/{EXPECTED_ARITHMETIC_DIGEST}"
        self.fingerprint = f"transformers/{config.stage_count}/{hashlib.sha256(identity.encode()).hexdigest()[:24]}"

    def shares_tokenizer(self, fingerprint: str) -> bool:
        return fingerprint == self.fingerprint

    def load_tokenizer(self) -> TransformersTokenizer:
        return TransformersTokenizer(self._files)

    def load_stage(self, stage_index: int) -> LlamaStage:
        check_arithmetic()
        return LlamaStage(
            self._architecture, Checkpoint(self._files), self._stage_layers[stage_index], load_sampler(self._files)
        )

    def import_block(self, data: memoryview, previous: KvBlock | None) -> KvBlock:
        return create_block([data])
