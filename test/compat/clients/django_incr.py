"""Increments as django-redis does, on a server at HOST:PORT that must refuse. Prints what its caller would get."""

import sys

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

INDENT = "\n" + " " * 20
SCRIPT = INDENT + "return redis.call('INCRBY', KEYS[1], ARGV[1])" + INDENT

try:
    redis.from_url(f"redis://{sys.argv[1]}", retry=Retry(NoBackoff(), 3)).eval(SCRIPT, 1, "seats", "-1")
except redis.ResponseError as error:
    sys.exit(f"django-redis would now GET and SET: {error}")
except (redis.ConnectionError, redis.TimeoutError) as error:
    sys.exit(f"redis-py has sent the script again: {error}")
except redis.RedisError as error:
    print(error)
