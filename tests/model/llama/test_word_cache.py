"""The tokenizers library keeps no words of one caller that would make another caller's request faster."""

from types import SimpleNamespace

import pytest

tokenizers = pytest.importorskip("tokenizers")
ChatEncoder = pytest.importorskip("stagewire.model.llama.control_tokens").ChatEncoder
load_encoder = pytest.importorskip("stagewire.model.llama.vocabulary").load_encoder


def test_both_encoders_of_a_model_have_no_word_cache(monkeypatch, tmp_path):
    """The library cannot report its cache's size, so this observes the calls that set it."""
    model_type, path, sizes = tokenizers.models.BPE, tmp_path / "tokenizer.json", []
    tokenizers.Tokenizer(model_type({"a": 0, "b": 1, "ab": 2}, [("a", "b")])).save(str(path))
    resize_cache = model_type._resize_cache
    monkeypatch.setattr(
        model_type, "_resize_cache", lambda model, size: sizes.append(size) or resize_cache(model, size)
    )
    encoder = load_encoder(SimpleNamespace(name="model", find_file={path.name: path}.get, confirm_absence=str))
    ChatEncoder(encoder)
    assert sizes == [0, 0] and encoder.encode("aba").ids == [2, 0]
