"""The commands of a handle that `cache.using(session)` has made."""

import inspect
from typing import Any, cast

from ._commands import Commands
from .session import Session


def bind(commands: Commands, session: Session) -> Commands:
    return cast(Commands, _Bound(commands, session))


class _Bound:
    """Enters the session for each call, so that a loader's own calls are in it too."""

    def __init__(self, shared: Commands, session: Session) -> None:
        self._shared, self._session = shared, session

    def __getattr__(self, name: str) -> Any:
        member = getattr(self._shared, name)

        async def in_session(*args: Any, **kwargs: Any) -> Any:
            with self._session:
                return await member(*args, **kwargs)

        return in_session if inspect.iscoroutinefunction(member) else member
