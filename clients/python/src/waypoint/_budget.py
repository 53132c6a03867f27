"""Bounds the retries of first calls that are turned away."""

_RETRY_COST = 10  # how many sessions must begin to pay for one retry
_RETRY_RESERVE = 100  # how many retries may be made before any has


class RetryBudget:
    """With it one busy server fails no session, and a busy region gets little more load.

    Threads may lose each other's updates, which does no harm.
    """

    def __init__(self) -> None:
        self._spent = 0

    def earn(self) -> None:
        self._spent = max(self._spent - 1, 0)

    def spend(self) -> bool:
        if self._spent >= _RETRY_RESERVE * _RETRY_COST:
            return False
        self._spent += _RETRY_COST
        return True
