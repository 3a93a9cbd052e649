"""Each layout of a tokenizer's files gives the prompt that the transformers library gives."""

import importlib
import json

import pytest

from stagewire.api.errors import ApiError

pytestmark = pytest.mark.extended
tiny_models = pytest.importorskip("tests.support.tiny_models")

MESSAGES = [{"role": "user", "content": "Hello"}, {"role": "assistant", "content": "there "}] * 2
TEMPLATE = "{% for m in messages %}<|turn|> {{ m.content }}{{ eos_token }} {{ eot_token }}{% endfor %}<|im_end|>x"
MAP_FILE = "special_tokens_map.json"
STRIPPING_TOKEN = {"content": "<|turn|>", "rstrip": True}


def reload_tokenizer(model, *arguments):
    files = tiny_models.open_model_files(str(model.directory), None)
    model.tokenizer = tiny_models.TransformersTokenizer(files, *arguments)


def assert_prompts_agree(model, tools=None):
    reload_tokenizer(model)
    library = importlib.import_module("transformers").PreTrainedTokenizerFast.from_pretrained(model.directory)
    expected = library.apply_chat_template(MESSAGES, tools=tools, add_generation_prompt=True)["input_ids"]
    assert model.parse_request(messages=MESSAGES, tools=tools).prompt_ids == expected


@pytest.mark.parametrize(
    ("config", "files"),
    [
        ({}, {"added_tokens.json": {"<|turn|>": 9000}}),
        ({"additional_special_tokens": ["<|other|>", "<|turn|>"]}, {}),
        ({"extra_special_tokens": {"eot_token": "<|turn|>"}}, {}),
        ({"eot_token": "<|im_start|>", "pad_token": "<|turn|>", "add_bos_token": True}, {}),
        ({}, {MAP_FILE: {"eos_token": {"content": "<|im_start|>"}}}),
        ({}, {MAP_FILE: {"eos_token": STRIPPING_TOKEN, "pad_token": "<|turn|>"}}),
        ({}, {MAP_FILE: {"bos_token": "<|turn|>", "eos_token": STRIPPING_TOKEN, "pad_token": "<|turn|>"}}),
        ({}, {MAP_FILE: {"additional_special_tokens": ["<|turn|>"]}}),
        ({"added_tokens_decoder": {}}, {MAP_FILE: {"eos_token": "<|im_start|>"}}),
        ({"added_tokens_decoder": {"9000": {"content": "<|im_end|>", "special": True, "rstrip": True}}}, {}),
    ],
)
def test_token_that_another_file_declares(tmp_path, config, files):
    model = tiny_models.TinyModel(tmp_path, "plain", chat_template=TEMPLATE, **config)
    for name, content in files.items():
        (tmp_path / name).write_text(json.dumps(content))
    assert_prompts_agree(model)


def test_tool_use_template_in_its_own_file(tmp_path):
    model = tiny_models.TinyModel(tmp_path, "qwen", chat_template=None)
    (tmp_path / "chat_template.jinja").write_text(TEMPLATE)
    (tmp_path / "additional_chat_templates").mkdir()
    (tmp_path / "additional_chat_templates/tool_use.jinja").write_text(tiny_models.QWEN_TEMPLATE)
    function = {"name": "f", "description": "", "parameters": {"type": "object"}}
    assert_prompts_agree(model, [{"type": "function", "function": function}])
    assert_prompts_agree(model)


@pytest.mark.parametrize("options", [["normalized"], ["single_word"], ["single_word", "lstrip", "rstrip"]])
def test_control_token_that_matches_only_in_some_contexts(tmp_path, options):
    model = tiny_models.TinyModel(tmp_path, "mistral", chat_template="<s>波" + TEMPLATE)
    normalizers = tiny_models.normalizers
    model.encoder.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
    document = json.loads(model.encoder.to_str())
    for token in document["added_tokens"]:
        token |= dict.fromkeys(options, True)
    (tmp_path / "tokenizer.json").write_text(json.dumps(document))
    assert_prompts_agree(model)


@pytest.mark.parametrize("name", ["im_start", " IM_END", "im_end|>x", "user"])
def test_string_does_not_complete_a_control_token_that_the_template_begins(tmp_path, name):
    template = "{% for m in messages %}<|{{ m.role }}|><|{{ m.name | trim | lower }}|>{{ m.content }}{% endfor %}"
    model = tiny_models.TinyModel(tmp_path, "plain", chat_template=template, additional_special_tokens=["<|user|>"])
    role_id, *token_ids = model.parse_request(messages=[MESSAGES[0] | {"name": name}]).prompt_ids
    assert model.tokenizer.special_tokens[role_id] == "<|user|>"
    assert model.encoder.decode(token_ids) == f"<|{name.strip().lower()}|>Hello"


@pytest.mark.parametrize("name", ["prompt", "logit_bias"])
def test_token_that_the_weights_lack_is_refused(tmp_path, name):
    model = tiny_models.TinyModel(tmp_path, "plain")
    reload_tokenizer(model, model.eos_id)
    fields = {"prompt": "Hello<|im_end|>", "logit_bias": {model.eos_id: -100}}
    with pytest.raises(ApiError, match=f"the model has {model.eos_id} tokens") as raised:
        model.parse_request(**{"prompt": "Hello", name: fields[name]})
    assert (raised.value.status, raised.value.parameter) == (400, name)


def test_stop_string_that_is_a_special_token_ends_the_answer(tmp_path):
    model = tiny_models.TinyModel(tmp_path, "plain")
    assert model.generate(model.parse_request(prompt="Hi", stop="<|im_start|>"), "a<|im_start|>b").text == "a"
