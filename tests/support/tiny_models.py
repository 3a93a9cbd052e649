"""Small tokenizers with each supported family's control tokens and chat format. Needs the extra `transformers`."""

import json
from types import SimpleNamespace

import numpy as np
from tokenizers import AddedToken, Tokenizer, decoders, models, normalizers, pre_tokenizers, processors, trainers

from stagewire.api.parsing import parse_generation_request
from stagewire.config import Config
from stagewire.model.interface import SamplingState
from stagewire.model.llama.model_source import open_model_files
from stagewire.model.llama.sampling import load_sampler
from stagewire.model.llama.tokenizer import TransformersTokenizer
from stagewire.model.output_text import OutputText
from stagewire.model.reference import ReferenceOutput

CORPUS = ['Hello there, the weather in Paris is fine.\n\n{"name": "get_weather", "arguments": {"city": "Paris"}}\n']
PLAIN_TEMPLATE = (
    "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content }}<|im_end|>\n{% endfor %}<|im_start|>assistant\n\n"
)
QWEN_TEMPLATE = r"""
{%- if tools %}{{ '<|im_start|>system\n' + tools | tojson + '<|im_end|>\n' }}{% endif %}
{%- for m in messages %}
  {{- '<|im_start|>' + m.role + '\n' }}
  {%- if m.reasoning_content %}{{ '<think>' + m.reasoning_content + '</think>' }}{% endif %}
  {{- '<tool_response>' + m.content + '</tool_response>' if m.role == 'tool' else m.content }}
  {%- for c in m.tool_calls %}{{ '<tool_call>\n' + c.function | tojson + '\n</tool_call>' }}{% endfor %}
  {{- '<|im_end|>\n' }}
{%- endfor %}
{{- '<|im_start|>assistant\n' }}
{%- if enable_thinking is false %}{{ '<think>\n\n</think>\n\n' }}{% endif %}
{%- if open_reasoning %}{{ '<think>\n' }}{% endif %}"""
LLAMA_TEMPLATE = r"""
{{- bos_token + strftime_now('%Y-%m-%d %H') }}{% if tools %}{{ tools | tojson(indent=1) }}{% endif %}
{%- for m in messages %}
  {{- '<|start_header_id|>' + m.role + '<|end_header_id|>\n\n' + m.content | trim }}
  {%- for c in m.tool_calls %}{{ {'name': c.function.name, 'parameters': c.function.arguments} | tojson }}{% endfor %}
  {{- eos_token }}
{%- endfor %}
{{- '<|start_header_id|>assistant<|end_header_id|>\n\n' }}"""
MISTRAL_TEMPLATE = r"""
{{- bos_token }}{% if tools %}{{ '[AVAILABLE_TOOLS] ' + tools | tojson }}{% endif %}
{%- for m in messages %}
  {%- if m.tool_calls %}{{ '[TOOL_CALLS] ' + m.tool_calls | map(attribute='function') | list | tojson + eos_token }}
  {%- elif m.role == 'tool' %}
    {%- if m.tool_call_id | length != 9 %}{{ raise_exception('an id has 9 characters') }}{% endif %}
    {{- '[TOOL_RESULTS] ' + m.content }}
  {%- else %}{{ '[INST] ' + m.content + '[/INST]' }}{% endif %}
{%- endfor %}"""
_JSON_CALL = r"""{{ '<tool_call>\n' + c.function | tojson + '\n</tool_call>' }}"""
QWEN_CODER_TEMPLATE = QWEN_TEMPLATE.replace(
    _JSON_CALL,
    r"""{{ '<tool_call>\n<function=' + c.function.name + '>\n' }}
    {%- for key, value in c.function.arguments | items %}
      {{- '<parameter=' + key + '>\n' + (value if value is string else value | tojson) + '\n</parameter>\n' }}
    {%- endfor %}{{ '</function>\n</tool_call>' }}""",
)
GLM_TEMPLATE = QWEN_TEMPLATE.replace(
    _JSON_CALL,
    r"""{{ '<tool_call>' + c.function.name + '\n' }}
    {%- for key, value in c.function.arguments.items() %}
      {{- '<arg_key>' + key + '</arg_key>\n<arg_value>' + (value if value is string else value | tojson) }}
      {{- '</arg_value>\n' }}
    {%- endfor %}{{ '</tool_call>' }}""",
)
GRANITE_TEMPLATE = r"""
{%- if tools %}{{ 'Begin calls with <|tool_call|>: ' + tools | tojson + eos_token }}{% endif %}
{%- for m in messages %}{{ '<|start_of_role|>' + m.role + '<|end_of_role|>' + m.content + eos_token }}{% endfor %}
{{- '<|start_of_role|>assistant<|end_of_role|>' }}"""
QWEN_TOKENS = ["<think>", "</think>", "<tool_call>", "</tool_call>", "<tool_response>", "</tool_response>"]
# The template, the special tokens from BOS and EOS on, and the other added tokens.
FAMILIES = {
    "plain": (PLAIN_TEMPLATE, ["<|im_start|>", "<|im_end|>"], []),
    "qwen": (QWEN_TEMPLATE, ["<|im_start|>", "<|im_end|>"], QWEN_TOKENS),
    "qwen_coder": (QWEN_CODER_TEMPLATE, ["<|im_start|>", "<|im_end|>"], QWEN_TOKENS),
    "glm": (
        GLM_TEMPLATE,
        ["<|im_start|>", "<|im_end|>"],
        [*QWEN_TOKENS, "<arg_key>", "</arg_key>", "<arg_value>", "</arg_value>"],
    ),
    "granite": (GRANITE_TEMPLATE, ["<|start_of_role|>", "<|end_of_text|>", "<|end_of_role|>", "<|tool_call|>"], []),
    "llama": (
        LLAMA_TEMPLATE,
        ["<|begin_of_text|>", "<|eot_id|>", "<|start_header_id|>", "<|end_header_id|>", "<|python_tag|>"],
        [],
    ),
    "mistral": (
        MISTRAL_TEMPLATE,
        ["<s>", "</s>", "[INST]", "[/INST]", "[TOOL_CALLS]", "[AVAILABLE_TOOLS]", "[TOOL_RESULTS]"],
        [],
    ),
}
CALL_MARKERS = dict.fromkeys(["qwen", "qwen_coder", "glm"], "<tool_call>")
CALL_MARKERS |= {"llama": "<|python_tag|>", "mistral": "[TOOL_CALLS]", "granite": "<|tool_call|>"}
TAGGED_FAMILIES = ["qwen_coder", "glm"]


def train_byte_level():
    encoder = Tokenizer(models.BPE())
    encoder.normalizer = normalizers.NFKC()
    encoder.pre_tokenizer, encoder.decoder = pre_tokenizers.ByteLevel(add_prefix_space=False), decoders.ByteLevel()
    alphabet = pre_tokenizers.ByteLevel.alphabet()
    encoder.train_from_iterator(CORPUS, trainers.BpeTrainer(initial_alphabet=alphabet, show_progress=False))
    return encoder


def train_sentence_piece(special_tokens):
    """As in SentencePiece, the control tokens are in the vocabulary, and only the first text gets a space."""
    encoder = Tokenizer(models.BPE())
    encoder.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme="first")
    pieces = [*special_tokens, *(f"<0x{byte:02X}>" for byte in range(256))]
    encoder.train_from_iterator(CORPUS, trainers.BpeTrainer(special_tokens=pieces, show_progress=False))
    document = json.loads(encoder.to_str())
    document["added_tokens"], document["model"]["byte_fallback"] = [], True
    encoder = Tokenizer.from_str(json.dumps(document))
    encoder.decoder = decoders.Sequence(
        [decoders.Replace("▁", " "), decoders.ByteFallback(), decoders.Fuse(), decoders.Strip(" ", 1, 0)]
    )
    return encoder


class TinyModel:
    """A tokenizer and a sampler, whose logits come from the test."""

    def __init__(self, directory, family, further_tokens=(), **config):
        template, special_tokens, added_tokens = FAMILIES[family]
        added_tokens = [*added_tokens, *further_tokens]
        self.encoder = encoder = train_sentence_piece(special_tokens) if family == "mistral" else train_byte_level()
        encoder.add_special_tokens(special_tokens)
        encoder.add_tokens([AddedToken(text, normalized=False) for text in added_tokens])
        bos_token, eos_token = special_tokens[:2]
        encoder.post_processor = processors.TemplateProcessing(
            single=f"{bos_token}:0 $A", special_tokens=[(bos_token, encoder.token_to_id(bos_token))]
        )
        self.eos_id = encoder.token_to_id(eos_token)
        self.control_ids = set(map(encoder.token_to_id, special_tokens + added_tokens))
        encoder.save(str(directory / "tokenizer.json"))
        config = {"chat_template": template, "bos_token": bos_token, "eos_token": eos_token, **config}
        (directory / "tokenizer_config.json").write_text(json.dumps(config))
        (directory / "generation_config.json").write_text(json.dumps({"eos_token_id": self.eos_id}))
        self.directory, self.config = directory, Config()
        self.load_files()

    def load_files(self):
        files = open_model_files(str(self.directory), None)
        self.tokenizer, self.sampler = TransformersTokenizer(files), load_sampler(files)

    def parse_request(self, created_at=None, segment_cache=None, endpoint=None, **body):
        backend = SimpleNamespace(model_id="tiny", max_context_tokens=4096)
        encoded = json.dumps(body).encode()
        return parse_generation_request(
            encoded, endpoint, backend, self.tokenizer, self.config, created_at=created_at, segment_cache=segment_cache
        )

    def decode_prompt(self, **body):
        return self.encoder.decode(self.parse_request(**body).prompt_ids, skip_special_tokens=False)

    def generate(self, request, preferred_text="", *, is_recovering=False, max_tokens=None):
        """The logits favour `preferred_text` and then the end of sequence. Otherwise they are pseudorandom."""
        preferred_ids = self.encoder.encode(f"{self.encoder.id_to_token(self.eos_id)}{preferred_text}").ids[2:]
        state = SamplingState(request.sampling, list(request.prompt_ids), len(request.prompt_ids))
        output = OutputText(self.tokenizer.create_detokenizer(), request.sampling)
        logprobs, finish_reason = [], "length"
        while (index := state.token_index) < (max_tokens or request.sampling.max_tokens) and not output.is_stopped:
            generator = np.random.default_rng([request.sampling.seed, index])
            logits = generator.standard_normal(self.encoder.get_vocab_size() + 7, np.float32)
            if preferred_text:
                logits[preferred_ids[index] if index < len(preferred_ids) else self.eos_id] = 50
            if is_recovering:
                state.backend_state = None
            sample = self.sampler.sample_token(state, logits)
            if sample.token_id is None:
                finish_reason = "stop"
                break
            state.token_ids.append(sample.token_id)
            logprobs.append(sample.logprobs)
            output.append_token(sample.token_id)
        text = "".join(output.texts) + output.get_held_text()
        token_ids = state.token_ids[state.prompt_count :]
        finish_reason = "stop" if output.is_stopped else finish_reason
        if output.error_message:
            raise RuntimeError(output.error_message)
        positions = output.withheld_counts, output.omitted_indexes
        return ReferenceOutput(token_ids, output.texts, text, finish_reason, logprobs, *positions, output.stop_string)
