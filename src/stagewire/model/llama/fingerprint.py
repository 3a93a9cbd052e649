"""The model fingerprint: `transformers/STAGE_COUNT/FILES/COMPUTATION`, where the last two parts are hashes."""

import hashlib
from collections.abc import Collection
from importlib.metadata import version

from stagewire.model.llama.architecture import Architecture
from stagewire.model.llama.files import FINGERPRINTED_FILES, ModelFiles
from stagewire.model.llama.stage_division import divide_evenly

# The results of the self-test for each weight format, so a change to the arithmetic separates old nodes from new ones.
ARITHMETIC_DIGESTS = {"checkpoint": "71c58acbdfe26874", "int8": "fbd42028058b54fd", "int4": "28fa9a4a8f0a371a"}
# The same for arithmetic that only some models use, so that a change to it leaves the other fingerprints as they are.
FEATURE_DIGESTS = {
    "experts": {"checkpoint": "3b5025125391282c", "int8": "ae7f09b520fc39a4", "int4": "24922ce41d09122a"},
    "yarn": {"checkpoint": "47d91b65e0d2302f", "int8": "3d93562b5b2ef592", "int4": "c40e860153b7bd26"},
    # The products with the blocks of a quantized checkpoint, for each key of `BLOCK_LAYOUTS`.
    "Q8_0": dict.fromkeys(ARITHMETIC_DIGESTS, "3eb3d34ff90b0e07"),
    "Q5_0": dict.fromkeys(ARITHMETIC_DIGESTS, "8642e5fed5b58026"),
    "Q4_0": dict.fromkeys(ARITHMETIC_DIGESTS, "fc0cde27d5a02f2e"),
    "Q6_K": dict.fromkeys(ARITHMETIC_DIGESTS, "0e2a9338ac18e0c9"),
    "Q5_K": dict.fromkeys(ARITHMETIC_DIGESTS, "eed91d0ee4c727c0"),
    "Q4_K": dict.fromkeys(ARITHMETIC_DIGESTS, "fb2c003f3255253d"),
}
# Raise the number when the sampler selects other tokens. The masks of llguidance select tokens too.
_SAMPLER_VERSION = f"3/{version('llguidance')}"
_READER_VERSION = "2"  # Raise it when the same GGUF file or FP8 checkpoint gives other weights or parameters.
_VERSION_0_2_ARITHMETIC_DIGEST = "faa0b0e5bedec32f"


class Fingerprints:
    def __init__(self, files: ModelFiles, architecture: Architecture, block_types: Collection[str] = ()) -> None:
        """`block_types` are the types of a GGUF file's tensors."""
        self._identity = files.identity
        self._architecture = architecture
        self.features = list_features(architecture) + sorted(FEATURE_DIGESTS.keys() & block_types)
        self._is_quantized = bool(block_types or architecture.quantization_config)
        # An offline node knows only the files in its cache, and must not pass for complete if that lacks one.
        optional_files = list(filter(files.has_file, FINGERPRINTED_FILES))
        self._files_hash = _hash_text(f"{files.identity}/{optional_files}")

    def compute_fingerprint(self, stage_layers: list[range], weight_format: str) -> str:
        feature_digests = (FEATURE_DIGESTS[feature][weight_format] for feature in self.features)
        digests = "/".join(
            [ARITHMETIC_DIGESTS[weight_format], *feature_digests, *[_READER_VERSION] * self._is_quantized]
        )
        computation_hash = _hash_text(f"{stage_layers}/{digests}/{_SAMPLER_VERSION}")
        return f"transformers/{len(stage_layers)}/{self._files_hash}/{computation_hash[:12]}"

    def has_same_files(self, fingerprint: str) -> bool:
        """Return whether `fingerprint` belongs to these files, with any stage count, weight format or arithmetic."""
        match fingerprint.split("/"):
            case ["transformers", _, files_hash, _]:
                return files_hash == self._files_hash
            case ["transformers", stage_count, combined_hash] if stage_count.isdecimal() and int(stage_count):
                return combined_hash == self._compute_version_0_2_hash(int(stage_count))
        return False

    def _compute_version_0_2_hash(self, stage_count: int) -> str:
        """Release 0.2.0 stored requests with one hash of the files, its division into stages and its arithmetic."""
        layer_count, logit_cost = self._architecture.num_hidden_layers, int(self._architecture.logit_cost)
        last_start = layer_count - max(1, (layer_count + logit_cost) // stage_count - logit_cost)
        stage_layers = divide_evenly(layer_count, stage_count, last_start)
        return _hash_text(f"{self._identity}/{stage_layers}/{_VERSION_0_2_ARITHMETIC_DIGEST}")


def list_features(architecture: Architecture) -> list[str]:
    """Return the keys of `FEATURE_DIGESTS` that apply to `architecture`."""
    is_used = {"experts": bool(architecture.list_mixtures()), "yarn": architecture.rope.rope_type == "yarn"}
    return [feature for feature in FEATURE_DIGESTS if is_used.get(feature)]


def _hash_text(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:24]
