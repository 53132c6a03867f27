"""A write that got no answer may land until its deadline. Its session's later writes, in any service, come after that.

The client joins a part with that time to the token, and a server then moves the session past the write.
"""

from collections.abc import Sequence

from ._clock import ID_LIFE
from ._locks import holding
from ._region import Backend
from ._token import unanswered_in, unanswered_part
from .session import Session

_LONGEST_WAIT = 5.0  # after that a server is left to judge


def pass_write(session: Session, sent: Sequence[str], lands_by: int, mark: str | None) -> None:
    def replace_parts() -> None:
        before, present = unanswered_in(sent, mark), unanswered_in(session._branches(), mark)
        until, chain = max(lands_by, before.until, present.until), max(before.chain + 1, present.chain)
        session._advance(present.parts, unanswered_part(until, chain, mark))

    holding(session._lock, replace_parts)


async def await_unanswered(sent: Sequence[str], backend: Backend) -> float:
    """Comes before a write, and returns how long it has waited.

    A server would hold the write too. But a caller who gave up meanwhile would leave a new one in doubt, and so one
    who always gives up soon would never get through.
    """
    if not any(token.startswith("w-") for token in sent):
        return 0
    now = backend.known_time() or await backend.now()
    # No deadline lies beyond an ID's life. Such a part is damaged, and a server is to say so at once.
    if not 0 < (wait := unanswered_in(sent, backend.mark()).until / 1e6 - now) <= ID_LIFE:
        return 0
    await backend.sleep(wait := min(wait, _LONGEST_WAIT))
    return wait
