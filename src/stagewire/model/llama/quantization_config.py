"""The `quantization_config` of a checkpoint's config.json. Only weights of 8-bit floats are supported."""

import msgspec

from stagewire.errors import UsageError

_METHODS = ("fp8", "fbgemm_fp8", "compressed-tensors")
_FORMATS = ("float-quantized", "naive-quantized")  # Integer weights, which the second may have, fail by their type.
_BlockShape = tuple[int, int]


class _Weights(msgspec.Struct, frozen=True):
    block_structure: _BlockShape | None = None


class _Group(msgspec.Struct, frozen=True):
    weights: _Weights | None = None


class QuantizationConfig(msgspec.Struct, frozen=True):
    quant_method: str | None = None
    weight_block_size: _BlockShape | None = None
    # For `compressed-tensors`.
    format: str | None = None
    config_groups: dict[str, _Group] = {}
    transform_config: dict[str, object] | None = None

    @property
    def block_shape(self) -> _BlockShape | None:
        """The rows and columns that share a scale, if the configuration states them."""
        shapes = (group.weights.block_structure for group in self.config_groups.values() if group.weights)
        return self.weight_block_size or next(filter(None, shapes), None)

    def check_supported(self) -> None:
        description = f"the model's config.json has quantization_config with quant_method {self.quant_method!r}"
        if self.quant_method not in _METHODS:
            raise UsageError(f"{description}: expected {', '.join(_METHODS)}, or a GGUF file")
        if self.quant_method == "compressed-tensors" and self.format not in _FORMATS:
            raise UsageError(f"{description} and format {self.format!r}: expected {' or '.join(_FORMATS)}")
        if self.transform_config:
            raise UsageError(f"{description} and a transform_config: not supported")
        if min(self.block_shape or [1]) < 1:
            raise UsageError(f"{description} and blocks of {self.block_shape}: expected positive sizes")
