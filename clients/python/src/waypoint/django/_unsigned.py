"""Bare pickles, from before values were signed. Whoever may write a key can make one, so only plain data is taken."""

import io
import pickle
from typing import Any

# Built in, so that a pickle can neither run code of the site's through them nor change them.
_PLAIN = {
    "builtins": {"complex", "frozenset", "set"},
    "collections": {"OrderedDict"},
    "datetime": {"date", "datetime", "time", "timedelta", "timezone"},
    "decimal": {"Decimal"},
    "uuid": {"UUID"},  # its __setstate__ keeps a pickle from setting attributes of the class
}


class _PlainUnpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if name not in _PLAIN.get(module, ()):
            raise pickle.UnpicklingError(f"{module}.{name} is not plain data")
        return super().find_class(module, name)


def if_plain(pickled: bytes) -> bytes | None:
    try:
        _PlainUnpickler(io.BytesIO(pickled)).load()
    except Exception:  # a damaged pickle may raise anything
        return None
    return pickled
