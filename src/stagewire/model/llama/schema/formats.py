"""The `pattern` that enforces each supported `format`."""

MAX_HOSTNAME_LENGTH = 253
# Most validators and date libraries reject the year 0000 and leap seconds.
_YEAR = r"([1-9]\d{3}|0[1-9]\d\d|00[1-9]\d|000[1-9])"
_MULTIPLE_OF_4 = "(0[48]|[2468][048]|[13579][26])"
_LEAP_YEAR = rf"(\d\d{_MULTIPLE_OF_4}|{_MULTIPLE_OF_4}00)"
_DAY = r"(0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31"
_DATE = rf"({_YEAR}-({_DAY})|{_LEAP_YEAR}-02-29)"
_HOUR_AND_MINUTE = r"([01]\d|2[0-3]):[0-5]\d"
_SECONDS, _OFFSET = r":[0-5]\d(\.\d{1,40})?", f"([Zz]|[+-]{_HOUR_AND_MINUTE})"
_TIME = f"{_HOUR_AND_MINUTE}{_SECONDS}{_OFFSET}"
_LOCAL_TIME = f"{_HOUR_AND_MINUTE}({_SECONDS})?{_OFFSET}?"
_DURATION_TIME = r"T(\d+H(\d+M)?(\d+S)?|\d+M(\d+S)?|\d+S)"
_LABEL = r"[A-Za-z0-9]([A-Za-z0-9-]{0,61}[A-Za-z0-9])?"
_HOSTNAME = rf"{_LABEL}(\.{_LABEL})*"
_OCTET = r"(25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)"
_IPV4 = rf"{_OCTET}(\.{_OCTET}){{3}}"
_HEX = "[0-9A-Fa-f]"
_GROUP = f"{_HEX}{{1,4}}"
_EMAIL_ATOM = r"[\w!#$%&'*+/=?^`{|}~-]+"
_URI_CHARACTER = rf"([\w.~!$&'()*+,;=-]|%{_HEX}{_HEX})"


def _format_ipv6() -> str:
    """`::` stands for at least one of the eight groups, and the last two may be an IPv4 address."""
    alternatives = [f"({_GROUP}:){{6}}({_GROUP}:{_GROUP}|{_IPV4})"]
    for left_count in range(8):
        right_count = 7 - left_count
        endings = [f"({_GROUP}:){{0,{right_count - 1}}}{_GROUP}"] * (right_count > 0)
        endings += [f"({_GROUP}:){{0,{right_count - 2}}}{_IPV4}"] * (right_count > 1)
        alternatives.append(f"{':'.join([_GROUP] * left_count)}::({'|'.join(endings)})?")
    return f"({'|'.join(alternatives)})"


_IPV6 = _format_ipv6()
_AUTHORITY = rf"(({_URI_CHARACTER}|:)*@)?(\[{_IPV6}\]|{_URI_CHARACTER}*)(:\d*)?"
_PATH = rf"({_URI_CHARACTER}|[:@/])*"
_QUERY = rf"({_URI_CHARACTER}|[:@/?])*"
_HIERARCHY = rf"(//{_AUTHORITY}(/{_PATH})?|/?(({_URI_CHARACTER}|[:@]){_PATH})?)"

FORMAT_PATTERNS = {
    name: f"^({pattern})$"
    for name, pattern in {
        "date": _DATE,
        "time": _TIME,
        "date-time": f"{_DATE}[Tt]{_TIME}",
        "duration": rf"P(\d+W|(\d+Y(\d+M)?(\d+D)?|\d+M(\d+D)?|\d+D)({_DURATION_TIME})?|{_DURATION_TIME})",
        "email": rf"{_EMAIL_ATOM}(\.{_EMAIL_ATOM})*@({_HOSTNAME}|\[{_IPV4}\])",
        "hostname": _HOSTNAME,
        "ipv4": _IPV4,
        "ipv6": _IPV6,
        "uuid": f"{_HEX}{{8}}(-{_HEX}{{4}}){{3}}-{_HEX}{{12}}",
        "uri": rf"[A-Za-z][A-Za-z0-9+.-]*:{_HIERARCHY}(\?{_QUERY})?(#{_QUERY})?",
    }.items()
}
# A `pattern` that allows only these characters spells out a time, and decides whether it has seconds and an offset.
TIME_CHARACTERS_PATTERN = r"^[\dTtZz:.+-]*$"
LOCAL_FORMAT_PATTERNS = {"time": f"^({_LOCAL_TIME})$", "date-time": f"^({_DATE}[Tt]{_LOCAL_TIME})$"}
