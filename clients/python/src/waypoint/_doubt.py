"""Whether a write that failed may have been made.

A refusal speaks only for the copy that it answers, so an error says that no write was made only if every copy was
refused.
"""

from collections.abc import Sequence

from ._io import Word
from .errors import WaypointError

WRITES = frozenset({"WP.SET", "WP.DEL", "WP.ATOMIC", "WP.DO"})
COPY_PATIENCE = 0.5
"""How long a refused write waits for its other copies. They may yet succeed, or be refused too."""

_DENIALS = frozenset({"OOM", "BADTOKEN", "NOPERM", "NOAUTH", "WRONGPASS", "ERR", "CLUSTERDOWN"})


def denies_write(error: WaypointError) -> bool:
    """Whether a caller may take it to mean that no write was made."""
    return error.code in _DENIALS or error.turned_away


def did_nothing(error: WaypointError) -> bool:
    """Whether the copy that it answered surely made no write."""
    return error.code in ("BADID", "STALE") or denies_write(error)


def in_doubt(denial: WaypointError) -> WaypointError:
    detail = f"one copy of the write may have taken effect, and another was refused: {denial}"
    return WaypointError("BUSY" if denial.turned_away else "TRYAGAIN", detail)


class Doubts(dict[str, str]):
    """The decisions with a message's ID that got no answer; see _undecided.py.

    It has the stamp that each was sent with, a colon and the digest of its values, by a name for its key and step.
    """

    def __init__(self) -> None:
        self.own: set[str] = set()
        """Those that were sent in this run of a task, and not only in an earlier one."""
        self.written: dict[str, Sequence[Word]] = {}
        """For each key with doubts of an earlier run, once this run may have undone something, its last decision.

        That is empty unless it may have removed the key.
        """
        self.removers: dict[str, Sequence[Word]] = {}
        """For each such doubt, the decision of this run that has removed its key."""
        self.follows_a_retry = False
        """Then a removal may find nothing because that retry has made it already."""
