"""Carries a browser's token in cookies.

A browser keeps the last cookie that it gets of a name, so a slow response could replace a later token. A request that
may write, or that asks for a page, therefore gets a cookie with a name of its own, in place of those that it brought.
Other reads share one name: a page may send hundreds at once, and proxies limit the size of headers.
"""

import re
import secrets
from collections.abc import Iterable

from ._token import is_whole
from .session import HEADER, Session

_NAME = re.compile(HEADER + "(-[0-9a-f]{12})?")
_MAX_CHARS = 2048
_SECONDS = 60  # far longer than replication takes, and the longest that a token which cannot be served holds a user up
_SHARED_CACHE = re.compile("public|s-maxage", re.IGNORECASE)


class Browser:
    """The caller of a request that came without a token. A damaged cookie counts for nothing."""

    def __init__(self, session: Session, method: str, accept: str, cookies: str) -> None:
        self._session = session
        self._shares_name = method in ("GET", "HEAD", "OPTIONS") and "text/html" not in accept
        self._names: list[str] = []
        for cookie in cookies.split(";"):
            name, _, token = cookie.strip().partition("=")
            if _NAME.fullmatch(name) and name not in self._names:
                self._names.append(name)
                if len(token) <= _MAX_CHARS and is_whole(token):
                    session.merge(token)
        self._arrived_with = session.export()

    def is_stuck(self) -> bool:
        """Whether it has cookies that must be taken away."""
        return self._session._broken and bool(self._names)

    def cookies(self, response: Iterable[tuple[str, str]]) -> list[tuple[str, str]]:
        """The headers that give it the session's token, or take a broken one away."""
        if self._session._broken:
            return [_set_cookie(name, "", 0) for name in self._names]
        token = self._session.export()
        shared = any(name.lower() == "cache-control" and _SHARED_CACHE.search(value) for name, value in response)
        if token == self._arrived_with or len(token) > _MAX_CHARS or shared:
            return []
        if self._shares_name:
            return [_set_cookie(HEADER, token, _SECONDS)]
        own = _set_cookie(f"{HEADER}-{secrets.token_hex(6)}", token, _SECONDS)
        return [own, *(_set_cookie(name, "", 0) for name in self._names if name != HEADER)]


def _set_cookie(name: str, token: str, seconds: int) -> tuple[str, str]:
    return "set-cookie", f"{name}={token}; Path=/; Max-Age={seconds}; HttpOnly; SameSite=Lax"
