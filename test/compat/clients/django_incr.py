"""Increments through django-redis, on a server at HOST:PORT that must refuse. Prints what its caller gets."""

import sys

import redis
from django.conf import settings
from django_redis.cache import RedisCache  # type: ignore[import-untyped]
from redis.backoff import NoBackoff
from redis.retry import Retry

settings.configure()
cache = RedisCache(f"redis://{sys.argv[1]}", {"OPTIONS": {"CONNECTION_POOL_KWARGS": {"retry": Retry(NoBackoff(), 3)}}})

for ignore_key_check in (False, True):  # each has a script of its own
    try:
        sys.exit(f"it answered {cache.incr('seats', -1, ignore_key_check=ignore_key_check)}")
    except redis.InvalidResponse as error:  # any other comes of a resend, or of the GET and SET that replace the script
        print(error)
