"""Terminals for JSON numbers. Values are compared as exact decimals."""

import functools
import json
import math
from collections import defaultdict
from collections.abc import Iterable
from decimal import Decimal

from stagewire.model.llama.schema.rules import RuleSet, UnsupportedKeywordError, join_alternatives

MAX_DIGITS = 40  # Before the point, and after it. A 128-bit integer has 39.
_MAX_EXPONENT = 999
_MAX_MULTIPLE_EXPONENT = 307  # A client reads a larger number as infinity, which is no integer.
_MIN_DOUBLE_EXPONENT = -324  # Of the smallest double, 5e-324, to which 3e-324 is rounded.
_MAX_FACTOR_DIGITS = 8  # llguidance computes remainders in 32 bits.
_MANTISSA_WORK = 3_000
_MAX_MANTISSA_DIGITS = 17  # Of a multiple with an exponent. An encoder needs no more for a double.
_MAX_REMAINDER_COUNT = 128  # Each remainder of a mantissa's prefix is a terminal.
_EXPONENT = "[eE][+-]?[0-9]{1,3}"
_NUMBER = rf"/-?(0|[1-9][0-9]{{0,{MAX_DIGITS - 1}}})(\.[0-9]{{1,{MAX_DIGITS}}})?({_EXPONENT})?/"
_ZERO = rf"/0(\.0+)?({_EXPONENT})?/"
_POSITIVE = rf"/[0.]*[1-9][0-9.]*({_EXPONENT})?/"
_MANTISSA = r"/[1-9](\.[0-9]+)?/"
_FORCED_EXPONENT = rf"/-?[0-9]\.[0-9]{{{MAX_DIGITS}}}{_EXPONENT}/"
_NOTHING = "/[a&&b]/"


class NumberTerminals:
    """Where the size of a number matters, an exponent needs a mantissa from 1 to below 10, as encoders write it.

    With any mantissa, every string of digits would be the prefix of a number within the bounds.
    """

    def __init__(self, rules: RuleSet) -> None:
        self._rules = rules

    def define_number(self) -> str:
        return self._rules.define_terminal(_NUMBER)

    def define_integer(self) -> str:
        """It has no point: a model that prefers 9.5 would write 9.0, which clients decode as a float."""
        power = f"/[1-9]/ {self._define_exponent(0, _MAX_MULTIPLE_EXPONENT)}"
        return self._rules.define_terminal(f'"-"? (/[0-9]+/ | /0{_EXPONENT}/ | {power})')

    def define_literals(self, values: Iterable[Decimal]) -> str:
        return self._rules.define_terminal(join_alternatives(map(self._format_literal, values)))

    def define_long_integer(self, value: Decimal, is_integer: bool) -> str:
        """`value` has over `MAX_DIGITS` digits, which the other terminals exclude. `is_integer` is for the type."""
        if value.adjusted() > _MAX_MULTIPLE_EXPONENT:
            return self._rules.define_terminal(f'"{value}"')
        return self._rules.define_terminal(self.define_literals([value]) + " & /[^.]*/" * is_integer)

    def define_bound(self, bound: Decimal, is_upper: bool, is_exclusive: bool) -> str:
        """An upper bound is the lower bound of the negated number."""
        plus, minus = ('"-"', '""') if is_upper else ('""', '"-"')
        bound = bound.copy_negate() if is_upper else bound
        if bound > 0:
            alternatives = [f"{plus} {self._format_comparison(bound, True, is_exclusive)}"]
        else:
            alternatives = [f"{plus} {self._format_nonzero() if is_exclusive and not bound else _POSITIVE}"]
            if bound or not is_exclusive:
                alternatives.append(f'"-"? {_ZERO}')
            if bound:
                alternatives.append(f"{minus} {self._format_comparison(bound.copy_abs(), False, is_exclusive)}")
        return self._rules.define_terminal(join_alternatives(alternatives))

    def define_multiple(self, bounds: list[tuple[Decimal, bool, bool]], factor: Decimal) -> str:
        """It omits long mantissas that `bounds` exclude, because llguidance would need much fuel to find that out."""
        coefficient, power = _split_factor(factor)
        if coefficient == 1:
            zeros = rf"0{{{power}}}(\.0+)?" if power >= 0 else rf"(\.[0-9]{{1,{-power}}}0*)?"
            alternatives = [f"/[0-9]*{zeros}/"]
        else:
            alternatives = list(_list_plain_multiples(coefficient, power))
        alternatives += [
            f"{mantissas} {self._define_exponent(low, _MAX_MULTIPLE_EXPONENT)}"
            for low, mantissas in self._define_mantissas(coefficient, power).items()
        ]
        alternatives = [f'"-"? {join_alternatives([_ZERO, *alternatives])}']
        for sign in ("", "-"):
            limits = [bound.copy_negate() if sign else bound for bound, is_upper, _ in bounds if is_upper != bool(sign)]
            if (limit := min(limits, default=Decimal(10) ** _MAX_MULTIPLE_EXPONENT)) > 0:
                alternatives += [
                    f'"{sign}" {mantissas} {self._define_exponent(low, _MAX_MULTIPLE_EXPONENT)}'
                    for low, mantissas in self._define_long_mantissas(coefficient, power, limit.adjusted())
                ]
        return self._rules.define_terminal(join_alternatives(alternatives))

    def define_nearest_exponent(self, bounds: list[tuple[Decimal, bool, bool]], factors: list[Decimal]) -> str | None:
        """A model that prefers an invalid mantissa cannot end it, and adds digits until only an exponent is left.

        It does not mean that exponent, so the terminal allows it only if one of `bounds` or `factors` excludes the next
        one towards 0. Each bound has the arguments of `define_bound`. Return None if every mantissa is valid.
        """
        alternatives = []
        for bound, is_upper, is_exclusive in bounds:
            is_negative, digits, exponent = bound.as_tuple()
            is_above = is_upper == bool(is_negative)
            if bound.copy_abs() >= 1 if is_above else 0 < bound.copy_abs() < 10:
                opposite_bound = Decimal((0, digits, int(exponent) + (1 if is_above else -1)))
                comparison = self._format_comparison(opposite_bound, not is_above, not is_exclusive)
                alternatives.append(f'"{"-" * is_negative}" {comparison}')
        alternatives += [
            f'"-"? {mantissas} {self._define_exponent(low, low)}'
            for factor in factors
            for low, mantissas in self._define_mantissas(*_split_factor(factor)).items()
            if low > 0
        ]
        if not alternatives:
            return None
        return self._rules.define_terminal(join_alternatives([f"~{_FORCED_EXPONENT}", *alternatives]))

    def _define_mantissas(self, coefficient: int, power: int) -> dict[int, str]:
        """Return terminals for mantissas, by the lowest exponent that gives a multiple of `coefficient * 10**power`.

        They have up to three digits.
        """
        if coefficient == 1:
            mantissas = {power: [r"[1-9](\.0+)?"]}
            for count in range(1, 3):
                mantissas[power + count] = [rf"[1-9]\.[0-9]{{{count - 1}}}[1-9]0*"]
        else:
            mantissas = defaultdict(list)
            self._rules.charge_work(_MANTISSA_WORK)
            for number in range(100, 1000):
                for shift in range(-2, coefficient.bit_length()):
                    if number * 10 ** (shift + 2) % (100 * coefficient) == 0:
                        mantissas[power + shift + 2].append(_format_decimal(str(number)[0], str(number)[1:])[1:-1])
                        break
        return {low: self._rules.define_terminal(f"/{'|'.join(texts)}/") for low, texts in mantissas.items()}

    def _define_long_mantissas(self, coefficient: int, power: int, max_exponent: int) -> Iterable[tuple[int, str]]:
        """Yield the lowest exponent and the terminal of mantissas with more digits than those of `_define_mantissas`.

        Each further power of ten removes a 2 or a 5 from the divisor that their digits need.
        """

        @functools.cache
        def define_digits(divisor: int, count: int, remainder: int, min_digit: int = 0, point: str = "") -> str:
            """Match `count` digits whose number has `remainder`. The result is empty if there are none."""
            if not count:
                return "" if remainder else '""'
            first_digits: dict[str, str] = defaultdict(str)
            for digit in range(min_digit, 10):
                if rest := define_digits(divisor, count - 1, (remainder - digit * 10 ** (count - 1)) % divisor):
                    first_digits[rest] += str(digit)
            alternatives = [f"/[{digits}]{point}/ {rest}" for rest, digits in first_digits.items()]
            return self._rules.define_terminal(join_alternatives(alternatives)) if alternatives else ""

        shifts = range(coefficient.bit_length(), -1, -1)
        for divisor, shift in {coefficient // math.gcd(coefficient, 10**shift): shift for shift in shifts}.items():
            for count in range(4, _MAX_MANTISSA_DIGITS + 1):
                remainder_count = sum(divisor // math.gcd(divisor, 10**index) for index in range(1, count))
                if (low := power + count - 1 + shift) > max_exponent or remainder_count > _MAX_REMAINDER_COUNT:
                    break
                if mantissas := define_digits(divisor, count, 0, 1, r"\."):
                    yield low, f'{mantissas} "0"*'

    def _format_nonzero(self) -> str:
        """Match the positive numbers that a client does not read as 0."""
        lowest_exponents = {
            "/[0.]*[1-9][0-9.]*/": _MIN_DOUBLE_EXPONENT + 1 + MAX_DIGITS,
            "/[1-9][0-9.]*/": _MIN_DOUBLE_EXPONENT + 1,
            "/[3-9][0-9.]*/": _MIN_DOUBLE_EXPONENT,
        }
        return join_alternatives(
            f"{digits} {self._define_exponent(low, _MAX_EXPONENT)}?" for digits, low in lowest_exponents.items()
        )

    def _format_literal(self, value: Decimal) -> str:
        if not value:
            return f'"-"? {_ZERO}'
        digits, exponent = _get_digits(value), self._define_exponent(value.adjusted(), value.adjusted())
        plain = _format_decimal(*f"{value.copy_abs():f}".partition(".")[::2])
        return f'"{"-" * (value < 0)}" ({plain} | {_format_decimal(digits[0], digits[1:])} {exponent})'

    def _format_comparison(self, bound: Decimal, is_above: bool, is_exclusive: bool) -> str:
        """Match positive numbers by their power of ten, and at the bound's own power by their digits."""
        power = bound.adjusted()
        beyond = (power + 1, _MAX_EXPONENT) if is_above else (-_MAX_EXPONENT, power - 1)
        exclusive, inclusive = ("[0.]*[1-9][0-9.]*", "[0-9.]*") if is_above else ("[a&&b]", "[0.]*")
        rest = exclusive if is_exclusive else inclusive  # After the bound's last digit.
        for digit in map(int, reversed(_get_digits(bound))):
            others = "".join(str(other) for other in (range(digit + 1, 10) if is_above else range(digit)))
            alternatives = [rf"{digit}\.?({rest})"] + [f"[{others}][0-9.]*"] * bool(others) + [""] * (not is_above)
            rest = "|".join(alternatives)
        digits = f"/[0.]*/ (/[1-9][0-9.]*/ & /({rest})/) /({_EXPONENT})?/"
        return f"({self._format_powers(*beyond)} | {self._format_powers(power, power)} & {digits})"

    def _format_powers(self, low: int, high: int) -> str:
        """Match the positive numbers whose first significant digit has a power of ten from `low` to `high`."""
        alternatives = [f"{_MANTISSA} {self._define_exponent(low, high)}"]
        for first, last, template in (
            (max(low, 0), high, r"/[1-9][0-9]{%s}(\.[0-9]+)?/"),
            (max(-high - 1, 0), -low - 1, r"/0\.0{%s}[1-9][0-9]*/"),
        ):
            if first <= min(last, MAX_DIGITS):
                alternatives.append(template % f"{first},{last if last < MAX_DIGITS else ''}")
        return join_alternatives(alternatives)

    def _define_exponent(self, low: int, high: int) -> str:
        alternatives = [
            f'{sign} "0"* ' + _format_regex(type="integer", minimum=first, maximum=last)
            for sign, first, last in (('"+"?', max(low, 0), high), ('"-"', max(-high, 0), -low))
            if first <= last
        ]
        return self._rules.define_terminal(f"/[eE]/ {join_alternatives(alternatives or [_NOTHING])}")


def is_long_integer(value: int | float) -> bool:
    return isinstance(value, int) and abs(value) >= 10**MAX_DIGITS


def _get_digits(value: Decimal) -> str:
    return "".join(map(str, value.as_tuple().digits)).rstrip("0")


def _split_factor(factor: Decimal) -> tuple[int, int]:
    """Return the `coefficient` and the highest `power` for which `factor` equals `coefficient * 10**power`."""
    digits = _get_digits(factor)
    power = factor.adjusted() - len(digits) + 1
    if factor <= 0 or (digits != "1" and len(digits) + abs(power) > _MAX_FACTOR_DIGITS):
        raise UnsupportedKeywordError(f"`multipleOf` {factor} is not supported")
    return int(digits), power


def _format_decimal(whole: str, fraction: str) -> str:
    return rf"/{whole}\.{fraction}0*/" if (fraction := fraction.rstrip("0")) else rf"/{whole}(\.0+)?/"


def _format_regex(**keywords: object) -> str:
    return f"%regex {json.dumps(keywords)}"


def _list_plain_multiples(coefficient: int, power: int) -> Iterable[str]:
    """llguidance matches a multiple only with as many decimals as its factor, so each count gets its own factor."""
    scale = max(-power, 0)
    for count in range(scale + 1):
        factor = math.lcm(coefficient * 10 ** max(power, 0), 10 ** (scale - count)) / 10**scale
        multiple = _format_regex(type="number", multipleOf=factor)
        yield rf'({multiple} & /[0-9]+\.[0-9]+/) "0"*' if count else rf"({multiple} & /[0-9]+/) /(\.0+)?/"
