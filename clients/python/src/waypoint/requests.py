"""Carries the token through requests."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

import requests
from requests.adapters import HTTPAdapter

from . import _homes
from ._http import Call
from ._io import finish
from ._stream import WatchedFile
from .client import Client
from .errors import WaypointError

_WHOLE = (type(None), str, bytes, bytearray, memoryview)


def session(cache: Client) -> requests.Session:
    """A requests.Session for calling services that carry the token. Call third parties with a plain one."""
    caller = requests.Session()
    for scheme in ("http://", "https://"):
        caller.mount(scheme, Adapter(cache))
    return caller


class Adapter(HTTPAdapter):
    """Sends the current session's token, and merges the one that comes back.

    That includes those of redirects and errors, and what either side does while a body streams. A 2xx response
    without a token fails with NOTOKEN. The cache merges the tokens of many branches into one.
    """

    def __init__(self, cache: Client, **options: Any) -> None:
        super().__init__(**options)
        self._cache = cache
        if self.max_retries.status_forcelist:
            raise WaypointError(
                "UNSUPPORTED", "urllib3 would hide the token of a response that it retries; retry around the call"
            )
        self.max_retries = self.max_retries.new(respect_retry_after_header=False)  # for the same reason

    def send(self, request: requests.PreparedRequest, *args: Any, **kwargs: Any) -> requests.Response:
        call, body = Call(self._cache._session(), self._cache._shared, _homes.blocking), request.body
        try:
            if outlet := finish(call.begin(streams=not isinstance(body, _WHOLE))):
                request.body = _settling(body, lambda: finish(outlet.settle()))
            with call.carrying(request.headers):
                response = super().send(request, *args, **kwargs)
        finally:
            request.body = body
        try:
            renew = finish(call.take_header(response.status_code, response.headers))
        except WaypointError:
            response.close()
            raise
        if renew and (underlying := response.raw._original_response).fp:
            underlying.fp = WatchedFile(underlying.fp, renew)
        return response


def _settling(body: Any, settle: Callable[[], None]) -> Any:
    """A file stays one, so that a retry can rewind it."""
    return WatchedFile(body, settle) if hasattr(body, "read") else _Pieces(body, settle)


class _Pieces:
    def __init__(self, body: Iterable[Any], settle: Callable[[], None]) -> None:
        self._body, self._settle = body, settle

    def __iter__(self) -> Iterator[Any]:
        for piece in self._body:
            self._settle()
            yield piece
        self._settle()
