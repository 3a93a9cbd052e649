"""Rules for JSON arrays and objects. The members of an object may come in any order."""

import msgspec

from stagewire.model.llama.schema.rules import RuleSet, format_repetition

# With unlimited whitespace, a model can fill `max_tokens` with it. After a line break, it seldom closes an object.
_SPACE = " ?"
# An object's rules have a parameter of 64 bits: one for each key that has been written, then a counter.
MAX_TRACKED_KEYS = 50
_OPTIONAL_COUNT = "[53:64]"  # Of the keys that are not required.
_COUNTER_BITS = 2**64 - 2**MAX_TRACKED_KEYS
MAX_COUNTED_KEYS = 2**11 - 1

Member = tuple[str, str]  # The symbols of a key and of its value.


class ObjectMembers(msgspec.Struct):
    required: list[Member] = []
    optional: list[Member] = []
    undeclared: list[Member] = []  # Each key stands for many names.

    @property
    def can_repeat_keys(self) -> bool:
        return bool(self.undeclared) or len(self.required) + len(self.optional) > MAX_TRACKED_KEYS


class ContainerRules:
    """A method returns None if no value satisfies its arguments."""

    def __init__(self, rules: RuleSet, closing_tag: str | None = None) -> None:
        """With a `closing_tag`, an object has no other punctuation than that of its members."""
        self._rules = rules
        self._comma, self._colon = (rules.define_terminal(f"/ ?{text}{_SPACE}/") for text in ",:")
        self._open_array, self._open_object = (rules.define_terminal(rf"/\{text}{_SPACE}/") for text in "[{")
        self._close_array, self._close_object = (rules.define_terminal(rf"/{_SPACE}\{text}/") for text in "]}")
        if closing_tag is not None:
            self._open_object, self._colon, self._comma, self._close_object = "", "", "", closing_tag

    def format_array(self, items: list[str | None], min_count: int, max_count: int | None) -> str | None:
        """The last of `items` applies to all further items."""
        if None in items:
            max_count = items.index(None) if max_count is None else min(max_count, items.index(None))
        if max_count is not None and min_count > max_count:
            return None
        *prefix, repeated = items if len(items) > 1 else items * 2
        prefix, tail = prefix[:max_count], ""
        if max_count is None or max_count > len(prefix):
            counts = max(min_count - len(prefix), 0), None if max_count is None else max_count - len(prefix)
            tail = format_repetition(f"{self._comma} {repeated}", *counts)
        for index, item in reversed(list(enumerate(prefix))):
            alternatives = [f"{self._comma if index else ''} {item} {tail}"] + ['""'] * (index >= min_count)
            tail = self._rules.define_choice(alternatives)
        return f"{self._open_array} {tail} {self._close_array}"

    def format_object(self, members: ObjectMembers, min_count: int, max_count: int | None) -> str | None:
        required, is_empty_allowed = members.required, not members.required and not min_count
        min_count, max_count = min_count - len(required), None if max_count is None else max_count - len(required)
        if max_count is not None and max(min_count, 0) > max_count:
            return None
        if min_count > len(members.optional) and not members.undeclared:
            return None
        max_count = max_count and min(max_count, MAX_COUNTED_KEYS)
        if max_count == 0:
            members = ObjectMembers(required)
        alternatives = [self._close_object] * is_empty_allowed
        if required or members.optional or members.undeclared:
            rules = None
            for start in reversed(range(0, len(required) or 1, MAX_TRACKED_KEYS)):
                rules = self._define_block(members, start, min_count, max_count, rules and rules[1])
            assert rules is not None
            alternatives.append(f"{rules[0]}::0x0")
        return f"{self._open_object} ({' | '.join(alternatives)})"

    def _define_block(
        self, members: ObjectMembers, start: int, min_count: int, max_count: int | None, next_block: str | None
    ) -> tuple[str, str]:
        """Define the rules for a member and for what follows one, until the required keys from `start` are written."""
        rules, required = self._rules, members.required[start : start + MAX_TRACKED_KEYS]
        member_rule, rest_rule = rules.create_rule_name(), rules.create_rule_name()
        tracked_count = MAX_TRACKED_KEYS - len(required) if len(members.required) <= MAX_TRACKED_KEYS else 0
        tracked, untracked = members.optional[:tracked_count], members.optional[tracked_count:]
        is_complete = f"is_ones([0:{len(required)}])" if required else "true"
        has_room = "true" if max_count is None else f"lt({_OPTIONAL_COUNT}, {max_count})"
        count_rule = rest_rule
        if min_count > 0 or max_count is not None:
            # llguidance inlines a rule that has one alternative, and then loses the change to its parameter.
            counts = [f"{rest_rule}::incr({_OPTIONAL_COUNT}) %if {test}({_OPTIONAL_COUNT}, 0)" for test in ("eq", "ne")]
            count_rule = rules.define_rule(rules.create_rule_name(), counts, "::_")
        choices = []  # The members, the rule that follows them, and their condition.
        for index, member in enumerate(required + tracked):
            is_counted = index >= len(required) and max_count is not None
            condition = f"and(bit_clear({index}), {has_room})" if is_counted else f"bit_clear({index})"
            choices.append(
                ([member], f"{rest_rule if index < len(required) else count_rule}::set_bit({index})", condition)
            )
        choices.append((untracked + members.undeclared, f"{count_rule}::_", has_room))
        alternatives = [
            f"{key} {self._colon} {value} {rest} %if {condition}"
            for items, rest, condition in choices
            for key, value in items
        ]
        rules.define_rule(member_rule, alternatives, "::_")
        has_unused_key = "true" if untracked or members.undeclared else f"not(is_ones([0:{len(required + tracked)}]))"
        alternatives = [f"{self._comma} {member_rule}::_ %if not({is_complete})"]
        if next_block is None:
            alternatives += [
                f"{self._comma} {member_rule}::_ %if and({is_complete}, and({has_room}, {has_unused_key}))",
                f"{self._close_object} %if and({is_complete}, ge({_OPTIONAL_COUNT}, {max(min_count, 0)}))",
            ]
        else:
            alternatives.append(f"{next_block}::bit_and({_COUNTER_BITS:#x}) %if {is_complete}")
        return member_rule, rules.define_rule(rest_rule, alternatives, "::_")
