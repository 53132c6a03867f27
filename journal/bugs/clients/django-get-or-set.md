# Django's `get_or_set` replaced a saved value

- About: a default that replaced a saved value
- State: fixed
- Commit: f1ae8cd0

**Found by** a second independent test of the clients, by a model: once `get_or_set("cart", list)` had overlapped a `set`, a later one emptied the cart, for 141 of 200 carts.

## Cause

With a callable, it was a read-through call, which loads again over a write that raced a fill, and over any value whose key the session has marked. That is right for a database's row. Django promises that `get_or_set` replaces nothing, and a callable need not read a database.

## Fix

It reads plainly first, whatever the default, and again between the read-through's miss and the load. So it fills only where the miss saw no value.

The back end cannot tell `list` from a query, so it cannot keep both promises. It keeps Django's, since the other way loses an acknowledged write. `cache.client.get_or_load` keeps the other.

## Test

`test_callable_default_replaces_no_write`.

## Cost

A miss takes two more reads. After a refused fill or a racing `set`, `get_or_set` may give a session an older row than it gave before, as `get` would.

## A default in place of the session's own write

That fix still fell back when its read was refused or took 300 ms. In another independent test, by a model, a session saved a cart, and `get_or_set("cart", [])` gave `[]` in a region that was cut off for 1.2 s.

It now reads as `get` does: it waits for the whole timeout, and then fails. `test_default_stands_in_for_no_value_that_is_out_of_reach` shows it. 7bc46f7 did so for a constant. For a callable it fell back, which its manual did not promise, and which is as wrong for `list`. So a site that must serve its database's rows through an outage needs `cache.client.get_or_load`.
