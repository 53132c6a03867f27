# django-redis lost updates

Found by an earlier test of the Python clients, by a model, and answered then only by [a client of our own](python-client.md) and a warning.

## How it showed

800 concurrent `decr`s of 1,000 seats left 720, with no error.

## The cause

django-redis sends a script. On any ordinary error it reads the key and writes it back.

## The fix

That script, known by its `INCRBY` line, is refused with `LOADING`. redis-py raises that as a failure of the connection, which django-redis passes on. With django-redis 6.0.0 and redis-py 7.4.0, `decr` and `incr` now raise and the value stays; against the last release both returned a number.

A hang-up would do too, but gives no reason. It is a special case for one library: no reply can keep every program from emulating what it was refused.

## Tests

`TestDjangoRedisIsGivenNoCauseToEmulateAnIncrement`.

## Cost

None.
