"""Signed pickles. Unpickling runs code, so the right to write a key must not be enough to have a value unpickled.

A value is the name of a secret, a signature of its key and its pickle, and that pickle. The first two are pickle's
opcodes to push bytes and drop them, so the whole is still a pickle.
"""

import hmac
import pickle

from django.conf import settings
from django.utils.crypto import salted_hmac

from .._words import key_word

_NAME_BYTES, _SIGNATURE_BYTES = 8, 32


def _digest(purpose: str, text: bytes, secret: str | bytes) -> bytes:
    digest: bytes = salted_hmac(f"waypoint.django.cache.{purpose}", text, secret, algorithm="sha256").digest()
    return digest


def _dropped(field: bytes) -> bytes:
    return pickle.SHORT_BINBYTES + bytes([len(field)]) + field + pickle.POP


def _name_of(secret: str | bytes) -> bytes:
    return _dropped(_digest("name", b"", secret)[:_NAME_BYTES])


def _head(key: str, pickled: bytes, secret: str | bytes) -> bytes:
    word = key_word(key)
    return _name_of(secret) + _dropped(_digest("value", b"%d:%b%b" % (len(word), word, pickled), secret))


_HEAD_BYTES = len(_dropped(bytes(_NAME_BYTES)) + _dropped(bytes(_SIGNATURE_BYTES)))


def prefix() -> bytes:
    """What every value that is signed now begins with."""
    return _name_of(settings.SECRET_KEY)


def sign(key: str, pickled: bytes) -> bytes:
    return _head(key, pickled, settings.SECRET_KEY) + pickled


def verified(key: str, stored: bytes) -> bytes | None:
    """The pickle, if one of the site's secrets has signed it for this key."""
    head, pickled = stored[:_HEAD_BYTES], stored[_HEAD_BYTES:]
    secrets = [settings.SECRET_KEY, *getattr(settings, "SECRET_KEY_FALLBACKS", ())]  # Django has those from 4.1
    return pickled if any(hmac.compare_digest(head, _head(key, pickled, secret)) for secret in secrets) else None
