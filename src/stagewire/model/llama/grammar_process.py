"""Compiles grammars in child processes, because llguidance's fuel bounds neither all of its work nor its stack."""

import functools
import hashlib
import sys
from collections.abc import Callable

import msgspec
from tokenizers import Tokenizer

from stagewire.model.chat import InputError, InputName, Prompt, TrialAbortedError
from stagewire.model.fork_server import MAX_CPU_TIME_S, MAX_MEMORY_MIB, ForkServer, JobAbortedError, serve_jobs
from stagewire.model.llama.grammar import GrammarBuilder, GrammarSource, check_schema_sizes
from stagewire.model.llama.grammar_vocabulary import create_grammar_tokenizer, list_markup_ids

_RECURSION_LIMIT = 5_000  # `SchemaCompiler` uses up to 8 frames for each level of a schema.
_SETUP_DECODER = msgspec.msgpack.Decoder(tuple[str, list[int]])
_RESULT_DECODER = msgspec.json.Decoder(str | tuple[InputName, str])  # A grammar, or the arguments of an `InputError`.


class GrammarCompiler:
    """Thread-safe. It serves every API key, so it retains no schema and no grammar."""

    def __init__(self, encoder: Tokenizer, eos_token_ids: list[int]) -> None:
        tokenizer = create_grammar_tokenizer(encoder, eos_token_ids)
        self.has_token_bytes = tokenizer is not None
        # The sampler returns no end of sequence as a token under a grammar, so that id is free to signal an error.
        self._scaling_token_id = None if tokenizer is None else tokenizer.eos_token
        self._server = ForkServer(__name__, lambda: msgspec.msgpack.encode((encoder.to_str(), eos_token_ids)))

    def constrain_prompt(self, prompt: Prompt, source: GrammarSource) -> Prompt:
        """Return `prompt` with its compilation, and with the digest of `source` as `grammar`. Raises `InputError`."""
        if not self.has_token_bytes:
            raise InputError(source.input_name, "the model's tokenizer is neither byte-level nor has a byte fallback")
        check_schema_sizes(source)
        job = msgspec.json.encode(source)
        if b'"multipleOf":' in job:
            prompt = msgspec.structs.replace(prompt, scaling_token_id=self._scaling_token_id)
        prompt = msgspec.structs.replace(prompt, grammar=hashlib.sha256(job).hexdigest())
        return prompt.attach_grammar(functools.partial(self._compile_grammar, job, source.input_name))

    def _compile_grammar(self, job: bytes, input_name: InputName, trial_cpu_time_s: float | None = None) -> str:
        try:
            result: str | tuple[InputName, str] = _RESULT_DECODER.decode(self._server.run_job(job, trial_cpu_time_s))
        except (JobAbortedError, msgspec.DecodeError):
            if trial_cpu_time_s is not None:
                raise TrialAbortedError from None
            limits = f"{MAX_CPU_TIME_S} s of CPU time, {MAX_MEMORY_MIB} MiB of memory or its stack"
            raise InputError(input_name, f"the schemas are too complex: their compilation exceeds {limits}") from None
        if not isinstance(result, str):
            raise InputError(*result)
        return result


def _create_job_handler(setup: bytes) -> Callable[[bytes], bytes]:
    document, eos_token_ids = _SETUP_DECODER.decode(setup)
    encoder = Tokenizer.from_str(document)
    tokenizer, markup_ids = create_grammar_tokenizer(encoder, eos_token_ids), list_markup_ids(encoder, eos_token_ids)

    def handle_job(job: bytes) -> bytes:
        try:
            builder = GrammarBuilder(tokenizer, markup_ids, msgspec.json.decode(job, type=GrammarSource))
            return msgspec.json.encode(builder.build_grammar())
        except InputError as error:
            return msgspec.json.encode((error.name, str(error)))

    return handle_job


if __name__ == "__main__":
    sys.setrecursionlimit(_RECURSION_LIMIT)
    serve_jobs(_create_job_handler)
