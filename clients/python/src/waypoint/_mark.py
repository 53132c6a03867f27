"""The mark of a client's own region, which the headers of streams carry."""

import math
import time

_LIFE = 10.0  # a mark from before a loss of data would give its receiver a needless LOST
_RETRY = 1.0


class OwnMark:
    def __init__(self) -> None:
        self.text: str | None = None
        self.sample: str | None = None
        """Any token of its cluster."""
        self._due = -math.inf

    @property
    def was_asked_for(self) -> bool:
        return self._due > -math.inf

    def is_due(self) -> bool:
        return time.monotonic() >= self._due

    def asking(self) -> None:
        """Other streams go on with the old one meanwhile. If there is none, they ask too."""
        if self.text:
            self.failed()

    def told(self, text: str) -> None:
        self.text, self._due = text, time.monotonic() + _LIFE

    def failed(self) -> None:
        self._due = time.monotonic() + _RETRY
