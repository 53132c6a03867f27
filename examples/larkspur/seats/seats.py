"""The seat service: it holds a seat at the fare that its cache server shows.

Usage: python3 seats.py CACHE_ADDR. It prints its URL, and runs until its input closes.
"""

import sys
import threading
from wsgiref.simple_server import WSGIRequestHandler, make_server
from wsgiref.types import StartResponse, WSGIEnvironment

from waypoint import Client
from waypoint.wsgi import Middleware

cache = Client(sys.argv[1:])


def hold(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    booking = environ["PATH_INFO"].removeprefix("/hold/")
    fare = cache.get(f"fare:{booking}")
    if fare is None:
        start_response("404 Not Found", [("Content-Type", "text/plain")])
        return [b"the booking has no fare"]
    cache.set(f"hold:{booking}", fare, ttl=600)
    start_response("200 OK", [("Content-Type", "text/plain")])
    return [fare]


class QuietHandler(WSGIRequestHandler):
    def log_request(self, *_: object) -> None:
        pass


server = make_server("127.0.0.1", 0, Middleware(hold), handler_class=QuietHandler)
threading.Thread(target=server.serve_forever, daemon=True).start()
print(f"http://127.0.0.1:{server.server_port}", flush=True)
sys.stdin.read()
