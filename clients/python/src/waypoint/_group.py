"""A group's key holds its generation: "<unix microseconds>-<16 hex digits>:".

A row of the group is stored behind that, and is a miss under any other. A generation is only ever made by a fill, so
it survives only if its miss saw every invalidation. Its time is one by which those had been made.
"""

import math
import secrets

from ._io import Word
from ._words import key_word

GROUP_PREFIX = "waypoint:group:"


def group_key(group: str) -> bytes:
    return key_word(GROUP_PREFIX + group)


def new_generation(at: float) -> bytes:
    return f"{math.floor(at * 1e6)}-{secrets.token_hex(8)}:".encode()


def prefix_option(generation: bytes, name: str = "GROUP") -> list[Word]:
    return [name, generation] if generation else []


def began(generation: bytes) -> float:
    micros = generation.partition(b"-")[0]
    return int(micros) / 1e6 if micros.isdigit() else math.inf
