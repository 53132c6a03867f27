"""Prints where traced bookings spent their time: calls.py RECORD...

Give it the record of every generator of one run of "waypoint bench --trace N". Times are in ms.
"""

import collections
import gzip
import json
import statistics
import sys


def charged(call):
    return call["took"] + call.get("queued", 0)


def total(booking):
    return sum(map(charged, booking))


def load(paths):
    """Returns the bookings that began in the measured seconds, as lists of calls, the quickest first."""
    bookings, seconds = collections.defaultdict(list), 0
    for path in paths:
        with (gzip.open if path.endswith(".gz") else open)(path) as file:
            record = json.load(file)
        seconds = record["setup"]["seconds"]
        for call in record.get("calls", []):
            bookings[call["booking"]].append(call)
    for calls in bookings.values():
        calls.sort(key=lambda call: (-call["left"], call["began"]))
    return sorted((b for b in bookings.values() if 0 <= b[0]["began"] < seconds * 1e6 and b[-1]["left"] == 1), key=total)


def print_means(name, bookings):
    def mean(measure):
        return statistics.fmean(sum(map(measure, booking)) for booking in bookings)

    def kind(*kinds):
        return f"{mean(lambda c: c['kind'] in kinds):.1f} in {mean(lambda c: c['took'] * (c['kind'] in kinds)) / 1e3:,.0f}"

    worst = statistics.fmean(max(sum(charged(c) for c in b if c["generator"] == host) for host in {c["generator"] for c in b}) for b in bookings)
    print(f"| {name} | {mean(charged) / 1e3:,.0f} | {kind('read', 'snapshot')} | {kind('write')} | {mean(lambda c: c.get('queued', 0)) / 1e3:,.0f} |",
          f"{mean(lambda c: c.get('token_wait', 0)) / 1e3:.0f} | {mean(lambda c: c.get('resent', 0)):.2f} | {worst / 1e3:,.0f} |")


def print_calls(name, booking):
    print(f"\n{name}, of {total(booking) / 1e3:,.0f} ms:\n\n| hop | host | call | keys | began late | took | of that, for its token |\n{'| --- ' * 7}|")
    for call in booking:
        times = " | ".join(f"{call.get(key, 0) / 1e3:.0f}" for key in ("queued", "took", "token_wait"))
        print(f"| {booking[0]['left'] - call['left'] + 1} | {call['generator']} | {call['kind']} | {call['keys']} | {times} |")


ranked = load(sys.argv[1:])
n = len(ranked)
if n < 100:
    sys.exit(f"these records have {n} traced bookings, and 100 are needed\n\n{__doc__}")
print(f"| the mean of | in all | reads | writes | began late | waits for tokens | calls resent | on its worst host |\n{'| --- ' * 8}|")
print_means(f"all {n:,}", ranked)
print_means("the middle tenth", ranked[n * 45 // 100:n * 55 // 100])
print_means("the slowest 1%", ranked[n * 99 // 100:])
print_calls("The median booking", ranked[n // 2])
print_calls("The one at 99%", ranked[n * 99 // 100])
