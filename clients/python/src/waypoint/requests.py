"""Carries the token through requests."""

from typing import Any

import requests
from requests.adapters import HTTPAdapter

from ._http import Call
from ._io import finish
from .client import Client
from .errors import WaypointError


def session(cache: Client) -> requests.Session:
    """A requests.Session for calling services that carry the token. Call third parties with a plain one."""
    caller = requests.Session()
    for scheme in ("http://", "https://"):
        caller.mount(scheme, Adapter(cache))
    return caller


class Adapter(HTTPAdapter):
    """Sends the current session's token, and merges the one that comes back.

    That includes those of redirects and errors, and a trailer's once the body has been read. A 2xx response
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
        current = self._cache._session()
        finish(self._cache._commands.compact(current))
        call = Call(current, request.url or "")
        with call.carrying(request.headers):
            response = super().send(request, *args, **kwargs)
        underlying = response.raw._original_response
        try:
            call.take_header(response.status_code, response.headers, underlying.chunked)
        except WaypointError:
            response.close()
            raise
        finish(self._cache._commands.compact_after_call(current, quick=True))
        if underlying.chunked and underlying.fp:
            underlying.fp = _TrailerReader(underlying.fp, call)
        return response


class _TrailerReader:
    """http.client and urllib3 discard trailers. In a chunked body they read only those and sizes by the line."""

    def __init__(self, file: Any, call: Call) -> None:
        self._file, self._call = file, call

    def readline(self, *args: int) -> bytes:
        line: bytes = self._file.readline(*args)
        self._call.take_trailer(line)
        if line == b"\r\n":
            self._call.end()
        return line

    def __getattr__(self, name: str) -> Any:
        return getattr(self._file, name)
