"""Carries a browser's token in cookies.

A browser keeps the last cookie that it gets of a name, in whatever order responses arrive. So a token is carried in a
cookie's name, where no other can replace it. A response removes only cookies that came with its request, and sets the
token that covers them. journal/decisions/clients/cookies.md shows that fewer names would lose tokens.

A stream may run for hours, so the marks in its header go in cookies that last until the browser is closed.
"""

import random
import re
from collections.abc import Iterable

from ._token import NEW, is_mark, is_region_mark, is_whole, may_be_undated
from .errors import WaypointError
from .session import Session

_PREFIX, _STREAM_PREFIX = "wp.", "wp-stream."
_NAME = re.compile(r"\s*(wp\.|wp-stream\.)([A-Za-z0-9_-]+)=")
_IN_COOKIE = "-c"  # servers pass over such a mark once its region has been silent for a minute
_DOMAIN = re.compile(r"\.?[A-Za-z0-9-]+(\.[A-Za-z0-9-]+)*")
_SECONDS = 60  # far longer than replication takes, and the longest that cookies which cannot be served hold a user up
_MAX_REMOVALS = 20  # keeps a response's header within the 4 KB that proxies allow
MAX_HEADER_CHARS = 1024
"""So does leaving out the token's own header, which a browser does not need, while it joins many cookies."""
# Once a site has over 180 cookies, browsers keep 150, though not all need come with each request. They drop others
# before the latest 30 of low priority.
_FULL_JAR, _SAFE_TOKENS = 140, 30
_CROSS_SITE = "; SameSite=None; Secure"
_FOR_SHARED_CACHES = re.compile("public|s-maxage")
_SHARED_LIFE = re.compile(r's-maxage="?0*[1-9]|stale-(while-revalidate|if-error)(="?0*[1-9]|\s*(,|$))')
_SOME_LIFE, _NO_LIFE = re.compile('max-age="?0*[1-9]'), re.compile(r'max-?age="?0+\b')
_CDN_CONTROLS = ("-cache-control", "surrogate-control", "edge-control")
_NEVER_SHARED = re.compile(r"(private|no-store|no-cache)\s*(,|$)")


def domain_attribute(domain: str | None) -> str:
    if domain is not None and not _DOMAIN.fullmatch(domain):
        raise WaypointError("INVALID", f'cookie_domain is {domain!r}; it must be a name such as "example.com"')
    return f"; Domain={domain}" if domain else ""


class Browser:
    """The caller of a request that came without a token. A damaged cookie counts for nothing."""

    def __init__(self, session: Session, method: str, header: str, site: str | None, domain: str) -> None:
        """Merges the tokens in a Cookie header. It fails with BADTOKEN if some may be missing.

        The site is the request's Sec-Fetch-Site.
        """
        cookies = header.split(";")
        self._session, self._method, self._site, self._domain = session, method, site, domain
        names = [name.groups() for name in map(_NAME.match, cookies) if name and is_whole(name[2])]
        self._brought = [part for prefix, part in names if prefix == _PREFIX]
        self._streams = [part for prefix, part in names if prefix == _STREAM_PREFIX and is_region_mark(part)]
        if len(cookies) >= _FULL_JAR and len(self._brought) >= _SAFE_TOKENS:
            raise WaypointError(
                "BADTOKEN",
                "too many requests overlapped, so the browser may have dropped cookies with their tokens; "
                "try again in a minute",
            )
        for token in self._brought + self._streams:
            session.merge(token)
        session._in_cookies = True

    def is_shared(self, response: Iterable[tuple[str, str]]) -> bool:
        """Whether a CDN may give the response to others without asking again, so that no cookie may hold a token.

        File servers say "public, max-age=0" by themselves, whatever the request did. A header for CDNs alone, such as
        CDN-Cache-Control, may overrule that.
        """
        fields = [(name.lower(), value.lower()) for name, value in response]
        control = ",".join(value for name, value in fields if name == "cache-control")
        if self._method not in ("GET", "HEAD") or not _FOR_SHARED_CACHES.search(control):
            return False
        return _is_kept(control, not _NO_LIFE.search(control)) or any(
            _is_kept(own, bool(_SOME_LIFE.search(own))) for name, own in fields if name.endswith(_CDN_CONTROLS)
        )

    def cookies(self, response: Iterable[tuple[str, str]], parts: Iterable[str], stream: bool) -> list[tuple[str, str]]:
        """Headers that give it a token's parts in place of those that it brought, or take a broken session's away."""
        broken = self._session._broken
        if self.is_shared(response) and not broken:
            return []
        current = [] if broken else list(dict.fromkeys(_in_cookie(part) for part in parts if part != NEW))
        lasting = [part for part in current if part in self._streams or (stream and is_region_mark(part))]
        current = [part for part in current if part not in lasting]
        # A mark's cookie is left to expire: an overlapping response may have set it again, for later writes.
        replaced = [part for part in self._brought if part not in current and (broken or not is_mark(part))]
        # A mark, or a fallback that has no time, may stand for more than it did when its cookie was set.
        given = [
            part for part in current if replaced or part not in self._brought or is_mark(part) or may_be_undated(part)
        ]
        # Overlapping responses pick different ones, and so remove more between them.
        removed = random.SystemRandom().sample(replaced, min(len(replaced), _MAX_REMOVALS))
        # Only a Secure cookie can come back with a POST from another site, such as a bank's. Browsers send
        # Sec-Fetch-Site just to HTTPS and localhost, and one that refuses Secure there keeps the Lax cookie.
        kinds = ["; SameSite=Lax", _CROSS_SITE] if self._site else ["; SameSite=Lax"]
        kept = [
            *(f"{_PREFIX}{token}=1; Path=/; Max-Age={_SECONDS}; HttpOnly; Priority=Low" for token in given),
            *(f"{_STREAM_PREFIX}{mark}=1; Path=/; HttpOnly" for mark in lasting if mark not in self._streams),
        ]
        gone = f"=; Path=/; Max-Age=0{_CROSS_SITE if self._site == 'cross-site' else ''}"
        cookies = [
            *(cookie + kind + self._domain for cookie in kept for kind in kinds),
            *(_PREFIX + token + gone + self._domain for token in removed),
        ]
        if broken:  # a stream's cookie may be from before the site had a domain
            cookies += [_STREAM_PREFIX + mark + gone + end for mark in self._streams for end in {"", self._domain}]
        return [("set-cookie", cookie) for cookie in cookies]


def _in_cookie(part: str) -> str:
    return part.removesuffix(_IN_COOKIE) + _IN_COOKIE if is_region_mark(part) else part


def _is_kept(control: str, lives: bool) -> bool:
    return not _NEVER_SHARED.search(control) and (lives or bool(_SHARED_LIFE.search(control)))
