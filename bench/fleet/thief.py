#!/usr/bin/env python3
"""Takes a share of every core that it may use, as a busy host does. It needs Linux and root."""

import argparse
import multiprocessing
import os
import time

TURN_SECONDS = 0.01


def steal(core: int, start: float, seconds: float, share: float) -> None:
    os.sched_setaffinity(0, {core})
    # A host does not take all the cores at the same moment.
    time.sleep(max(0, start - time.time()) + core % 4 * TURN_SECONDS / 4)
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while time.time() < start + seconds:
        until = time.monotonic() + share * TURN_SECONDS
        while time.monotonic() < until:
            pass
        time.sleep((1 - share) * TURN_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start", type=float, help="when to begin, in Unix seconds")
    parser.add_argument("seconds", type=float, help="how long to go on")
    parser.add_argument("percent", type=int, choices=range(1, 91), metavar="percent", help="how much to take, up to 90")
    args = parser.parse_args()
    for core in os.sched_getaffinity(0):
        multiprocessing.Process(target=steal, args=(core, args.start, args.seconds, args.percent / 100)).start()


if __name__ == "__main__":
    main()
