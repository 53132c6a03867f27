# Django unpickled whatever a writer stored

- About: signing Django's values
- State: fixed
- Commit: 9e90e4bc

**Found by** a reading of the project's own records, by a model.

A user that might only write the site's keys could store a pickle, and so run code in the web process at the next `cache.get`. Django's own back ends have the same gap, but they have no users with narrow grants.

## The fix

A value is signed with HMAC-SHA256 under `SECRET_KEY`, together with its key, so that a signed value cannot be moved to another. `SECRET_KEY_FALLBACKS` verify too. Anything else is a miss, and is never unpickled. Integers were always pickled here, so they need no exception. The session engine already signed its JSON, and is unchanged.

| option | verdict |
| --- | --- |
| `django.core.signing` | Takes text, so each value would grow by a third. Its `salted_hmac` is used directly. |
| `get_or_set` deletes a bad value, and then fills | The delete could take a racing `set` with it. |
| **A value begins with a name of its secret, which the fill gives as `PREFIX`** | Chosen. It replaces just the values of older releases and of other secrets. |

The name and the signature are written as opcodes that push bytes and drop them. So the processes of 7bc46f7 still read new values during a rolling upgrade. Their own are misses to the new processes, unless `TRUST_UNSIGNED` is set. That reopened the gap, so it now takes only pickles of plain data: Python's own types, dates, decimals and UUIDs. Any other is a miss, but `add` does not replace it, since it may be an older process's lock. `test_bare_pickle_runs_no_code_during_an_upgrade` shows it.

A writer can still delete a value, or put back one that the site once stored under that key. No signature can prevent that. A process that has just started knows only its secret and what the cache holds, and both are the same as when that value was the latest. A signed deadline would bound it, but `touch` would have to rewrite the value, and most values' TTLs are the very time in question. `test_writer_cannot_put_back_an_old_signed_value` is expected to fail. A forgery with the right name makes `get_or_set` compute its default at each call, until the key is set or deleted.

## Tests and cost

`test_value_that_the_site_did_not_sign_for_its_key_is_a_miss`, and the two after it. A value grows by 46 bytes, and is hashed at each read and write; not measured. Sites that share keys must share a secret.
