"""The `ModelBackend` for `backend = "transformers"`."""

import contextlib
import contextvars
import threading
import weakref
from typing import TYPE_CHECKING

from msgspec.structs import replace

from stagewire.config import ModelConfig
from stagewire.errors import UsageError
from stagewire.model.block_pool import create_block, release_free_memory
from stagewire.model.interface import KvBlock, StageModel
from stagewire.model.llama.architecture import ACTIVATION_TYPE
from stagewire.model.llama.families import parse_architecture
from stagewire.model.llama.files import CONFIG_FILE, read_json_file, require_file
from stagewire.model.llama.fingerprint import Fingerprints
from stagewire.model.llama.gguf.files import GgufFiles
from stagewire.model.llama.hub_files import HubFiles
from stagewire.model.llama.kv_cache import KvLayout
from stagewire.model.llama.load_monitor import LoadMonitor, LoadSupersededError, current_monitor
from stagewire.model.llama.model_source import get_stored_files, open_model_files
from stagewire.model.llama.packed_weights import PackedWeights
from stagewire.model.llama.tokenizer import TransformersTokenizer
from stagewire.model.llama.vocabulary import read_eos_token_ids
from stagewire.model.llama.weight_cache import WeightCache
from stagewire.model.weight_sharing import LoadProgress, WeightPeers

if TYPE_CHECKING:
    from stagewire.model.llama.drafting.draft_model import DraftModel
    from stagewire.model.llama.stage import LlamaStage


class TransformersBackend:
    """It is also a `WeightSharer`."""

    is_blocking = True

    def __init__(self, config: ModelConfig) -> None:
        if config.name is None:
            raise UsageError('model.backend "transformers" requires model.name: a hub id, a directory or a GGUF file')
        self._files = files = open_model_files(config.name, config.revision, config.file)
        self._architecture = architecture = parse_architecture(read_json_file(require_file(files, CONFIG_FILE), dict))
        self._stage_layers = architecture.split_layers(config.stage_count)
        self.model_id = config.name
        self.hub_commit = stored.identity if isinstance(stored := get_stored_files(files), HubFiles) else None
        self._config = config
        self.activation_bytes = architecture.hidden_size * ACTIVATION_TYPE.itemsize
        self.kv_bytes_per_token = KvLayout(architecture, max(map(len, self._stage_layers))).row_bytes
        self.max_context_tokens = min(config.max_context_tokens, architecture.max_context_tokens)
        block_types = {tensor.type_name for tensor in files.tensors.values()} if isinstance(files, GgufFiles) else ()
        self._fingerprints = Fingerprints(files, architecture, block_types)
        self.fingerprint = self._fingerprints.compute_fingerprint(self._stage_layers, config.weight_format)
        self._cache = WeightCache(config.weight_cache_directory, config.weight_cache_mib)
        self._peers: WeightPeers | None = None
        self._loaded_weights = weakref.WeakValueDictionary[str, PackedWeights]()  # By key.
        self._load_lock = threading.Lock()
        self._latest_monitor = LoadMonitor()

    def shares_tokenizer(self, fingerprint: str) -> bool:
        return self._fingerprints.has_same_files(fingerprint)

    def load_tokenizer(self) -> TransformersTokenizer:
        return TransformersTokenizer(self._files, self._architecture.vocab_size)

    def load_stage(self, stage_index: int) -> StageModel:
        """A later call ends this one at its next read or delay and waits, so two stages never fill memory at once."""
        previous_monitor, self._latest_monitor = self._latest_monitor, (monitor := LoadMonitor())
        previous_monitor.superseded.set()
        with self._load_lock, contextlib.suppress(LoadSupersededError):
            return contextvars.copy_context().run(self._load_stage, stage_index, monitor)
        raise LoadSupersededError  # The traceback of the first error refers to the weights.

    def _load_stage(self, stage_index: int, monitor: LoadMonitor) -> StageModel:
        from stagewire.model.llama.drafting.loading import start_drafter  # Entry nodes do not need numba.

        current_monitor.set(monitor)
        stage = self._read_stage(stage_index)
        self._loaded_weights[stage.weights.key] = stage.weights
        release_free_memory()  # Compiling and loading leave tens of MiB.
        if stage_index == 0 and self._config.draft:
            start_drafter(stage, self._load_draft_model)
        return stage

    def _read_stage(self, stage_index: int, *, is_draft: bool = False) -> "LlamaStage":
        from stagewire.model.llama.stage_loader import StageLoader, StageSpec

        layers, features = self._stage_layers[stage_index], self._fingerprints.features
        weight_format = self._config.weight_format
        spec = StageSpec(self.fingerprint, self._architecture, stage_index, layers, weight_format, features, is_draft)
        return StageLoader(spec, self._files, self._cache, self._peers).load_stage()

    def _load_draft_model(self) -> "DraftModel":
        """It has the model's weight format, whose kernels are compiled already."""
        from stagewire.model.llama.drafting.draft_model import DraftModel
        from stagewire.model.llama.drafting.loading import check_vocabularies
        from stagewire.model.llama.sampling import TokenSampler

        config = replace(self._config, name=self._config.draft, revision=None, file=None, stage_count=1)
        check_vocabularies(self._files, (draft := TransformersBackend(config))._files)
        stage, sampler = draft._read_stage(0, is_draft=True), TokenSampler(read_eos_token_ids(self._files))
        return DraftModel(stage, draft._architecture, sampler, self._architecture.vocab_size)

    def connect_peers(self, peers: WeightPeers) -> None:
        self._peers = peers

    def get_load_progress(self) -> LoadProgress | None:
        return self._latest_monitor.get_progress()

    def get_weight_part(self, key: str, part_index: int) -> memoryview | None:
        weights = self._loaded_weights.get(key)
        return weights.parts[part_index] if weights and 0 <= part_index < len(weights.parts) else None

    def get_checksums(self, file_name: str) -> bytes | None:
        return files.get_checksums(file_name) if isinstance(files := get_stored_files(self._files), HubFiles) else None

    def import_block(self, data: memoryview, previous: KvBlock | None) -> KvBlock:
        return create_block([data])
