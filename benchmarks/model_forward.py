"""Measures the single-process run. Usage: python benchmarks/model_forward.py [CONFIG_FILE]"""

import statistics
import sys
import timeit
from functools import partial
from pathlib import Path

from stagewire.config import load_config
from stagewire.model.interface import SamplingParams
from stagewire.model.reference import ReferenceModel

REPEAT_COUNT = 5


def main() -> None:
    config = load_config(Path(sys.argv[1]) if sys.argv[1:] else None).model
    model = ReferenceModel(config)
    position_count = 64 if model.backend.is_blocking else 1000
    for phase, prompt_count, max_tokens in (("prefill", position_count, 1), ("decode", 1, position_count)):
        generate_output = partial(model.generate, range(prompt_count), SamplingParams(max_tokens, ignore_eos=True))
        durations_s = timeit.repeat(generate_output, number=1, repeat=REPEAT_COUNT)
        costs_us = [duration_s * 1e6 / position_count / config.stage_count for duration_s in durations_s]
        print(f"{phase}: median {statistics.median(costs_us):.1f}, worst {max(costs_us):.1f} us per position and stage")


if __name__ == "__main__":
    main()
