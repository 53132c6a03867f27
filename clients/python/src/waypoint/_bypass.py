"""A session that was given a row which the cache did not take must not then be given an older one from the cache.

So its token gains a part, "db-" and 16 hex digits, with a bit for each such key. A server takes that into the token,
which then begins with "d" too, and answers WP.LOAD of those keys with a miss until it has a newer row.
"""

import hashlib
import re

from .session import Session

_PART = re.compile(r"db-([\da-f]{16})")


def mark(session: Session, key: bytes) -> None:
    keys, parts = 1 << hashlib.sha256(key).digest()[0] % 64, []
    for found in filter(None, map(_PART.fullmatch, session._branches())):
        keys |= int(found[1], 16)
        parts.append(found[0])
    session._advance(parts, f"db-{keys:016x}")


def is_marked(session: Session) -> bool:
    return any(token.startswith("d") for token in session._branches())
