"""Awaits a task's result, with Celery as it comes and its results on the server at HOST:PORT."""

import os
import sys
import threading

from celery import Celery
from celery.contrib.testing.worker import start_worker

app = Celery(broker="memory://", backend=f"redis://{sys.argv[1]}")
awaited = threading.Event()


@app.task
def price(fare: int) -> int:
    awaited.wait()
    return fare


with start_worker(app, perform_ping_check=False, loglevel="CRITICAL"):
    result = price.delay(455)
    # The task ends only once its caller waits, so the result must come by its channel.
    assert result.get(60, on_interval=awaited.set) == 455
    os._exit(0)
