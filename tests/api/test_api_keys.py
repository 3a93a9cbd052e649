import pytest

from stagewire.api.api_keys import ApiKey, KeyPolicy, generate_api_key, load_api_keys, load_client_key
from stagewire.errors import UsageError

FIRST, SECOND = "first-0123456789", "second/+0123456789=="


def load_key_file(directory, name, text):
    (directory / name).write_bytes(text.encode())
    return load_api_keys({"STAGEWIRE_API_KEYS_FILE": str(directory / name)})


@pytest.mark.parametrize(
    "text",
    [
        f"{FIRST}\n{SECOND}",
        f"\ufeff{FIRST}\r\n\r\n  {SECOND}\t\r\n",
        f"# payments, and others\n{FIRST}  # the search team\n#{generate_api_key()}\n{SECOND}\n",
    ],
)
def test_key_file_has_one_key_per_line(tmp_path, text):
    assert load_key_file(tmp_path, "api.keys", text) == [ApiKey(FIRST), ApiKey(SECOND)]


@pytest.mark.parametrize(
    "line",
    [f"team,{FIRST}", f"team {FIRST}", f"team;{FIRST}", f'"{FIRST}"', f"{FIRST}#x", f"{FIRST}\u200b", FIRST[:15]],
)
def test_ambiguous_or_short_line_is_refused_by_number_and_not_quoted(tmp_path, line):
    with pytest.raises(UsageError, match="line 3") as raised:
        load_key_file(tmp_path, "api.keys", f"\n{SECOND}\n{line}\n")
    assert FIRST[:15] not in str(raised.value)


@pytest.mark.parametrize("name", ["api.keys", "keys.toml"])
def test_file_of_comments_does_not_turn_authentication_off(tmp_path, name):
    with pytest.raises(UsageError, match="contains no key"):
        load_key_file(tmp_path, name, f"# {FIRST}\n")


def test_variable_is_a_list_in_which_comments_are_not_keys():
    api_keys = load_api_keys({"STAGEWIRE_API_KEYS": "# payments, search\na, b#1\nc # old"})
    assert [api_key.token for api_key in api_keys] == ["a", "b#1", "c"]
    assert load_api_keys({}) == []


def test_toml_file_names_keys_and_limits_them(tmp_path):
    third = generate_api_key()
    text = f"""\ufeff[keys.payments]\r
        key = ["{FIRST}", "{SECOND}"]
        weight = 2
        max_streams = 5
        max_tokens_per_minute = 60_000
        [keys.search]
        key = "{third}"
    """
    policy = KeyPolicy(weight=2.0, max_streams=5, max_tokens_per_minute=60_000)
    expected = [ApiKey(FIRST, "payments", policy), ApiKey(SECOND, "payments", policy), ApiKey(third, "search")]
    assert load_key_file(tmp_path, "keys.toml", text) == expected


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        (f'a = "{FIRST}"', r"\[keys.NAME\]"),
        (f"[keys.a]\nkey = {FIRST}", "invalid TOML.*line 2"),
        ("[keys.a]\nweight = 2", r"\[keys.a\].*`key`"),
        ('[keys.a]\nkey = "short"', "keys.a.key has 5 characters"),
        (f'[keys.a]\nkey = "{FIRST}"\nmax_stream = 1', "`max_stream`.*max_streams"),
        (f'[keys.a]\nkey = "{FIRST}"\nweight = nan', "weight"),
        (f'[keys.a]\nkey = "{FIRST}"\nmax_streams = 0', "max_streams"),
        (f'[keys.a]\nkey = "{FIRST}"\n[keys.b]\nkey = "{FIRST}"', "the same key"),
        (f'[keys.""]\nkey = "{FIRST}"', "the name ''"),
    ],
)
def test_invalid_toml_file_names_the_cause_and_not_the_key(tmp_path, text, expected_message):
    with pytest.raises(UsageError, match=expected_message) as raised:
        load_key_file(tmp_path, "keys.toml", text)
    assert FIRST not in str(raised.value)


@pytest.mark.parametrize(
    "text",
    [
        f'[keys]\n{FIRST} = "payments"',
        f"[keys.{FIRST}]\nweight = 2",
        f'[keys."{SECOND}"]',
        f"[keys.a]\n{FIRST} = true",
        f"[keys.{FIRST}]\n[keys.{FIRST}]",
        f'[keys.{FIRST}]\nkey = "payments"',
        f'[keys.{FIRST}]\nkey = "{FIRST}"',
    ],
)
def test_key_in_the_place_of_a_name_is_not_quoted(tmp_path, text):
    with pytest.raises(UsageError) as raised:
        load_key_file(tmp_path, "keys.toml", text)
    assert "0123456789" not in str(raised.value)


@pytest.mark.parametrize(
    "value",
    [
        *(f'[keys.a]\nkey = "{FIRST}"', f'[keys.a]\nkey="{FIRST}"', f"payments: {FIRST}", f"payments:\n  {FIRST}"),
        *("/etc/stagewire/api", "./secrets", "~/secrets", "keys.toml"),
    ],
)
def test_variable_refuses_the_text_or_the_path_of_a_key_file(value):
    with pytest.raises(UsageError, match="STAGEWIRE_API_KEYS_FILE") as raised:
        load_api_keys({"STAGEWIRE_API_KEYS": value})
    assert FIRST not in str(raised.value)


def test_variable_accepts_base64_that_starts_with_a_slash():
    assert load_api_keys({"STAGEWIRE_API_KEYS": f"/{SECOND}\r\n{FIRST},"}) == [ApiKey(f"/{SECOND}"), ApiKey(FIRST)]


@pytest.mark.parametrize("text", [FIRST, f"\ufeff# payments\r\n\r\n{FIRST}\r\n", f"{FIRST}  # payments\n"])
def test_client_key_file_may_have_comments(tmp_path, text):
    (path := tmp_path / "api.keys").write_bytes(text.encode())
    assert load_client_key({"STAGEWIRE_API_KEY_FILE": str(path)}) == FIRST


@pytest.mark.parametrize("text", [f"{FIRST}\n{SECOND}", "# payments", f"{FIRST}\x1b"])
def test_client_key_that_is_not_one_key_is_refused_without_being_quoted(text):
    with pytest.raises(UsageError, match="exactly one key") as raised:
        load_client_key({"STAGEWIRE_API_KEY": text})
    assert FIRST not in str(raised.value)
