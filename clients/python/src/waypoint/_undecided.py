"""The decisions with a message's ID that got no answer. Only that ID can tell whether they were made."""

import hashlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from weakref import WeakValueDictionary

from ._doubt import did_nothing
from ._io import Word
from .errors import WaypointError

_by_stamp: WeakValueDictionary[str, set[str]] = WeakValueDictionary()


def follow(stamp: str) -> set[str]:
    """The names of the stamp's decisions that are in doubt, which are kept up for as long as the caller holds them."""
    return _by_stamp.setdefault(stamp, set())


@contextmanager
def noted(words: Sequence[Word]) -> Iterator[None]:
    """Goes around `WP.DO key token ID stamp+step`. A refusal says nothing of an earlier call."""
    stamp, _, step = str(words[4]).partition("+")
    doubts = _by_stamp.get(stamp, set())
    name = hashlib.sha256(f"{step} {words[1]!r}".encode()).hexdigest()[:16]  # it travels in a header
    was_in_doubt = name in doubts
    doubts.add(name)
    try:
        yield
    except WaypointError as error:
        if not was_in_doubt and (error._unsent or did_nothing(error)):
            doubts.discard(name)
        raise
    doubts.discard(name)
