"""The headers of outgoing messages. A server stamps each, and the sender's token takes on that time."""

import logging

from . import _homes
from ._commands import Commands
from ._io import finish
from ._message import MESSAGE_HEADER, NO_STAMP
from .errors import WaypointError
from .session import HEADER, Session


def message_headers(session: Session | None = None) -> dict[str, str]:
    """`Client.message_headers` for code that has no client at hand, and must send even while the cache is down.

    It blocks, and uses the client that the session last called, or else the process's oldest. If that fails, it warns
    the logger "waypoint" and gives "none" for the stamp, so the worker can make no `MessageId`.
    """
    session = session or Session.current()
    try:
        return finish(stamped(session, _homes.blocking))
    except WaypointError as error:
        logging.getLogger("waypoint").warning("a message leaves without a stamp: %s", error)
        return {HEADER: session.export(), MESSAGE_HEADER: NO_STAMP}


async def stamped(
    session: Session, run: _homes.Runner, client: Commands | None = None, quick: bool = False
) -> dict[str, str]:
    homes = await _homes.of(session, run, client)
    if not homes:
        raise WaypointError("UNAVAILABLE", "open a Waypoint client in this process, to stamp its messages")
    stamps = [await run(home, lambda each: each.stamp(session, quick)) for home in homes]
    return {HEADER: session.export(), MESSAGE_HEADER: ".".join(stamps)}
