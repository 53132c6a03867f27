"""A token's text is parts joined with dots. Only a server reads those that it has issued.

docs/reference/writing-a-client.md lists the others.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple

from ._checksum import SEALED, unseal

NEW = "new"
BROKEN = "broken"
"""Joined to a response's token once servers have refused the session for good."""
ALL = "open"
"""The mark of every region. A session with a mark syncs with its region before the next cache call."""
_ALL_BUT = f"{ALL}-but-"  # begins what is left of that once some clusters have resolved it
COPY_MARK = f".{ALL}.{NEW}"
"""Ends a header that a Go or Node.js proxy has merely copied."""
MAX_MARKS = 64

SEPARATOR = re.compile(r"\.|, ?")  # a proxy joins repeated headers with commas

BYPASS = re.compile(r"db-((?!0{16})[0-9a-f]{16})")
"""The sign of a fallback to the database."""
_UNANSWERED = re.compile(r"w-([0-9]{1,16})-([1-9][0-9]{0,4})(?:-([0-9a-f]{8}))?")
_MAX_UNANSWERED = 16_383
_WORDS = re.compile(rf"{NEW}|{BROKEN}|{BYPASS.pattern}|{_UNANSWERED.pattern}|{ALL}(-[A-Za-z0-9_-]{{10,43}})?")


def is_whole(text: str) -> bool:
    """Whether each part is undamaged. Only a server can tell whether it is any good."""
    return all(_WORDS.fullmatch(part) or unseal(part) for part in SEPARATOR.split(text))


def _is_issued(part: str) -> bool:
    return bool(SEALED.fullmatch(part)) and not _UNANSWERED.fullmatch(part)


def has_values(part: str) -> bool:
    """Whether its session may have written or read a value that only the cache has. Servers begin any other with r."""
    return not part.startswith("r") and _is_issued(part)


def may_be_undated(part: str) -> bool:
    """Whether it may have a fallback to the database that no server has given a time."""
    return part.startswith("d")


def is_of_cluster(part: str, mark: str | None, sample: str | None) -> bool:
    """Whether it may have a past in the cluster that has issued a mark and a token.

    All the tokens of one cluster have the same third to sixth characters.
    """
    if _UNANSWERED.fullmatch(part):
        return bool(unanswered_in([part], mark).parts)
    return not sample or not _is_issued(part) or part[2:6] == sample[2:6]


class Unanswered(NamedTuple):
    """Parts that stand for writes which may land until a time in microseconds, and their longest chain's length."""

    parts: list[str]
    until: int
    chain: int


def unanswered_in(tokens: Iterable[str], mark: str | None) -> Unanswered:
    """Those that may be of the cluster that has issued a mark."""
    matches = (_UNANSWERED.fullmatch(token) for token in tokens if token.startswith("w-"))
    own = [found for found in matches if found and (not mark or found[3] in (None, _name_in(mark)))]
    until, chain = (max((int(found[i]) for found in own), default=0) for i in (1, 2))
    return Unanswered([found[0] for found in own], until, chain)


def unanswered_part(until: int, chain: int, mark: str | None) -> str:
    return f"w-{until}-{min(chain, _MAX_UNANSWERED)}-{_name_in(mark)}".rstrip("-")


def _name_in(mark: str | None) -> str:
    return (mark or "")[5:13]


def is_mark(part: str) -> bool:
    return is_mark_for_all(part) or is_region_mark(part)


def is_region_mark(part: str) -> bool:
    return part.startswith("open-") and not part.startswith(_ALL_BUT)


def is_mark_for_all(part: str) -> bool:
    return part == ALL or part.startswith(_ALL_BUT)


def names_cluster_of(mark: str, own: str | None) -> bool:
    """Whether a mark may stand for writes of the cluster that has issued another."""
    if own is None:
        return True
    if is_mark_for_all(mark):
        return _name_in(own) not in re.findall(".{8}", mark[len(_ALL_BUT) :])
    return cluster_of(mark) == cluster_of(own)


def cluster_of(mark: str) -> str:
    return mark[:13]
