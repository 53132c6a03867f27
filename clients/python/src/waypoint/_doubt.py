"""Whether a write that failed may have been made.

A refusal speaks only for the copy that it answers, so an error says that no write was made only if every copy was
refused.
"""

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
