"""The decisions with a message's ID that got no answer. Only that ID can tell whether they were made."""

import hashlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from weakref import WeakValueDictionary

from ._doubt import did_nothing
from ._io import Word
from .errors import WaypointError
from .session import Session


class Doubts(dict[str, str]):
    """The stamp that each was sent with, by a name for its key and step."""


_by_stamp: WeakValueDictionary[str, Doubts] = WeakValueDictionary()


def follow(stamp: str) -> Doubts:
    """Those of a message, which are kept up for as long as the caller holds them."""
    return _by_stamp.setdefault(stamp, Doubts())


def supersede(session: Session, words: Sequence[Word]) -> None:
    """Comes before a write. It may undo an earlier decision of its key, whose first reply would then mislead."""
    for word in words[1:] if words[0] == "WP.ATOMIC" else words[1:2]:
        if doubted := session._doubted.pop(word, None):
            doubts, name = doubted
            doubts.pop(name, None)


@contextmanager
def noted(session: Session, words: Sequence[Word]) -> Iterator[Sequence[Word]]:
    """Gives `WP.DO key token ID stamp+step` the stamp of any earlier call that is in doubt."""
    stamp, _, step = str(words[4]).partition("+")
    doubts = _by_stamp.get(stamp, Doubts())
    name = hashlib.sha256(f"{step} {words[1]!r}".encode()).hexdigest()[:16]  # it travels in a header
    earlier = doubts.get(name)
    supersede(session, words)
    doubts[name], session._doubted[words[1]] = earlier or stamp, (doubts, name)
    try:
        yield [*words[:4], f"{earlier or stamp}+{step}", *words[5:]]
    except WaypointError as error:
        if not earlier and (error._unsent or did_nothing(error)):  # a refusal says nothing of an earlier call
            supersede(session, words)
        raise
    doubts.pop(name, None)
    session._doubted.pop(words[1], None)
