# django-redis lost updates

- About: a refusal that the library cannot emulate
- State: fixed
- Commit: 85914ebd
- Test: `TestOnlyTheRefusalOfDjangoRedisIncrementIsNoErrorReply`, `TestADjangoRedisIncrementThatFailsIsNeitherEmulatedNorResent`

Found by an earlier test of the Python clients, by a model, and answered then only by [a client of our own](../../decisions/clients/python-client.md) and a warning.

## How it showed

800 concurrent `decr`s of 1,000 seats left 720, with no error.

## The cause

django-redis sends a script. On any ordinary error it reads the key and writes it back.

## The fix

That script, known by its `INCRBY` line, is refused with `LOADING`. redis-py raises that as a failure of the connection, which django-redis passes on. With django-redis 6.0.0 and redis-py 7.4.0, `decr` and `incr` now raise and the value stays; against the last release both returned a number.

A hang-up would do too, but gives no reason. It is a special case for one library: no reply can keep every program from emulating what it was refused.

## Once scripts ran

The script then worked, and that refusal was removed. But `TIMEOUT`, `BUSY`, `OOM` and `CLUSTERDOWN` are ordinary errors to redis-py, so each still led to `GET` and `SET`. After a `TIMEOUT` the script may have run too, and then the call counted twice.

| reply to a failed increment | what the library does |
| --- | --- |
| An ordinary error | It emulates the increment. |
| `LOADING`, or a hang-up | redis-py sends the script again if it has retries, which counts twice. |
| Nil | It reports a missing key, and callers then start the counter again. |
| None until the outcome is known | It hangs for as long as a partition lasts, or times out and may resend. |
| **The error's line without its `-`** | redis-py raises `InvalidResponse` with that text, and drops the connection. It does not retry that, and django-redis does not catch it. |

The last breaks the protocol on purpose, so it is given only to a script that has the library's line with the library's indentation. The script's own errors, such as that of a pickled number, stay ordinary, as in Redis.

## Tests

`TestOnlyTheRefusalOfDjangoRedisIncrementIsNoErrorReply`, and `TestADjangoRedisIncrementThatFailsIsNeitherEmulatedNorResent` which runs both scripts of django-redis itself.

## Cost

A search of the command's text, only when a plain decision is refused.
