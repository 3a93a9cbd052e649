"""The frequencies of rotary position embeddings, with the same bits on every platform."""

import decimal
import math
from typing import Annotated, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

ROPE_TYPES = ("default", "linear", "llama3", "yarn")

_CONTEXT = decimal.Context(prec=30)  # The C library's pow and log differ between platforms.
_Positive = Annotated[float, msgspec.Meta(gt=0)]


class RopeParameters(msgspec.Struct, frozen=True):
    """The fields have the names of config.json. The methods need those that `Architecture.rope` fills in."""

    rope_type: str | None = None
    type: str = "default"  # The older name of `rope_type`.
    rope_theta: float | None = None
    factor: _Positive | None = None
    original_max_position_embeddings: int | None = None
    partial_rotary_factor: float | None = None
    full_attention: dict[str, object] | None = None  # Present if each type of layer has its own parameters.
    frequency_divisors: tuple[float, ...] = ()  # Only a GGUF file has them, instead of the parameters of `llama3`.
    # For `llama3`.
    low_freq_factor: float = 1.0
    high_freq_factor: float = 4.0
    # For `yarn`.
    attention_factor: float | None = None
    beta_fast: _Positive | None = None
    beta_slow: _Positive | None = None
    mscale: float | None = None
    mscale_all_dim: float | None = None
    truncate: bool = True

    def compute_frequencies(self, rotary_size: int) -> NDArray[Any]:
        """Return the radians per position, for each pair of the `rotary_size` rotated dimensions of a head."""
        assert self.rope_theta and self.factor and self.original_max_position_embeddings
        base, original_length = decimal.Decimal(self.rope_theta), self.original_max_position_embeddings
        exponents = [_CONTEXT.divide(-index, rotary_size) for index in range(0, rotary_size, 2)]
        frequencies = np.array([float(_CONTEXT.power(base, exponent)) for exponent in exponents])
        frequencies /= self.frequency_divisors or 1
        match self.rope_type:
            case "linear":
                frequencies /= self.factor
            case "llama3":
                cycles = frequencies * original_length / math.tau
                shares = np.clip((cycles - self.low_freq_factor) / (self.high_freq_factor - self.low_freq_factor), 0, 1)
                frequencies *= shares + (1 - shares) / self.factor
            case "yarn":
                # The indexes of the pairs that make `beta_fast` and `beta_slow` cycles in the original context.
                low, high = (
                    rotary_size * _compute_log(original_length / cycles / math.tau) / 2 / _compute_log(self.rope_theta)
                    for cycles in (self.beta_fast or 32, self.beta_slow or 1)
                )
                if self.truncate:
                    low, high = math.floor(low), math.ceil(high)
                low, high = max(low, 0), min(high, rotary_size - 1)
                shares = 1 - np.clip((np.arange(len(frequencies)) - low) / (high - low or 0.001), 0, 1)
                frequencies *= shares + (1 - shares) / self.factor
        return frequencies

    def compute_amplitude(self) -> float:
        """Return the factor by which the rotation lengthens queries and keys."""
        if self.rope_type != "yarn":
            return 1.0
        if self.attention_factor is not None:
            return self.attention_factor
        growth = 0.1 * _compute_log(max(self.factor or 1, 1))
        if self.mscale and self.mscale_all_dim:
            return (1 + growth * self.mscale) / (1 + growth * self.mscale_all_dim)
        return 1 + growth


def _compute_log(value: float) -> float:
    return float(_CONTEXT.ln(decimal.Decimal(value)))
