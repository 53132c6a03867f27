"""The error of every failed call."""

_RETRYABLE = frozenset({"TRYAGAIN", "CLUSTERDOWN", "LOADING", "BUSY", "UNAVAILABLE"})


class WaypointError(Exception):
    """Any failure of a Waypoint call.

    The code is a server's error prefix (TRYAGAIN, BUSY, BADID, BADTOKEN, LOST, OOM, STALE, NOPERM, WRONGTYPE, ERR),
    or the client's own: NOSESSION, NOTOKEN, LATEWRITE, UNAVAILABLE, UNSUPPORTED, INVALID, CLOSED.
    """

    def __init__(self, code: str, detail: str) -> None:
        super().__init__(code, detail)
        self.code = code
        self.detail = detail
        self._unsent = False  # no copy of a write may land, though the code leaves that open

    def __str__(self) -> str:
        return f"{self.code} {self.detail}"

    @property
    def retryable(self) -> bool:
        """Whether the same call may succeed later. If so, a write may or may not have taken effect."""
        return self.code in _RETRYABLE

    @property
    def turned_away(self) -> bool:
        """Whether overload refused a session's first call, so that others can finish. Fail the task, do not retry."""
        return self.code == "BUSY" and self.detail.startswith("new sessions")
