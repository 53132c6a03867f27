"""The headers of outgoing messages. A server stamps each, and the sender's token takes on that time."""

import logging

from . import _homes
from ._commands import Commands
from ._io import finish
from ._message import MESSAGE_HEADER, NO_STAMP
from .errors import WaypointError
from .session import HEADER, Session

_STAMP_LEAD = 0.5  # seconds; servers let a stamp lead their clocks by 0.3


def message_headers(session: Session | None = None) -> dict[str, str]:
    """`Client.message_headers` for code that has no client at hand, and must send even while the cache is down.

    It blocks, and uses the client that the session last called, or else the process's oldest. If that fails, it warns
    the logger "waypoint" and gives a stamp that begins with "none", so the worker can make no `MessageId`.
    """
    session = session or Session.current()
    void = _void_stamp()
    try:
        return finish(stamped(session, _homes.blocking))
    except WaypointError as error:
        logging.getLogger("waypoint").warning("a message leaves without a stamp: %s", error)
        return {HEADER: session.export(), MESSAGE_HEADER: void}


def _void_stamp() -> str:
    """Voids the stamps that the caller may have copied, and no later one. Without cluster time, it must void all."""
    times = [now for client in _homes.all_open() if (now := client.backend.known_time()) is not None]
    return f"{NO_STAMP}-{int((max(times) + _STAMP_LEAD) * 1e6)}" if times else NO_STAMP


async def stamped(
    session: Session, run: _homes.Runner, client: Commands | None = None, quick: bool = False
) -> dict[str, str]:
    homes = await _homes.of(session, run, client)
    if not homes:
        raise WaypointError("UNAVAILABLE", "open a Waypoint client in this process, to stamp its messages")
    stamps, failures = [], list[WaypointError]()
    for home in homes:
        try:
            stamps.append(await run(home, lambda each: each.stamp(session, quick)))
        except WaypointError as error:  # another cluster's outage costs only its own stamp
            failures.append(error)
            if home is client or len(failures) == len(homes):
                raise
    for failure in failures:
        logging.getLogger("waypoint").warning("a message lacks the stamp of another cluster: %s", failure)
    return {HEADER: session.export(), MESSAGE_HEADER: ".".join(stamps)}
