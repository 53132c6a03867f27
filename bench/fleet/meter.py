"""Runs a host's load generator, and records what the host spent meanwhile. host.sh calls it.

It writes OUT.use.json, the generator's report to OUT.report.json and its progress to OUT.log.
A profile goes to OUT.stacks.gz, a line of "process;caller;...;function samples" for each stack.
"""

import argparse
import collections
import glob
import gzip
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time

TICK = 1 / os.sysconf("SC_CLK_TCK")
CORES = os.sched_getaffinity(0)
STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read(path):
    """Returns nothing for a process or thread that has ended."""
    try:
        with open(path) as file:
            return file.read()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def processes(directory, generator):
    """Returns the kind of each of our processes, by its ID."""
    kinds = {str(generator): "generator"}
    for path in glob.glob(f"{directory}/*.pid"):
        if pid := read(path):
            kinds[pid] = "relay" if path.endswith("/relay.pid") else "nodes"
    return kinds


def sample(kinds):
    """Returns running totals, in seconds, bytes or events, by name and process."""
    totals = collections.Counter({("seconds", None): time.time()})
    for name, *ticks in map(str.split, read("/proc/stat").splitlines()):
        if re.fullmatch(r"cpu\d+", name) and int(name[3:]) in CORES:
            totals.update({(state, None): int(n) * TICK for state, n in zip(STATES, ticks)})
    for line in read("/proc/net/dev").splitlines()[2:]:
        name, counts = line.split(":")
        way, counts = "loopback" if name.strip() == "lo" else "net_" + name.strip(), counts.split()
        totals.update({(way + "_bytes", None): int(counts[8]), (way + "_packets", None): int(counts[9])})
    for pid, kind in kinds.items():
        if fields := read(f"/proc/{pid}/stat").rpartition(")")[2].split():
            totals[kind + "_user", pid], totals[kind + "_system", pid] = int(fields[11]) * TICK, int(fields[12]) * TICK
        for written in re.findall(r"^write_bytes: (\d+)", read(f"/proc/{pid}/io"), re.MULTILINE):
            totals["disk_bytes", pid] = int(written)
        for thread in glob.glob(f"/proc/{pid}/task/*/schedstat"):
            if fields := read(thread).split():
                totals[kind + "_ready", thread], totals[kind + "_switches", thread] = int(fields[1]) / 1e9, int(fields[2])
    return totals


def profile(at, seconds, kinds, path):
    time.sleep(max(at - time.time(), 0))
    with tempfile.NamedTemporaryFile() as data:
        cores = ",".join(map(str, CORES))
        subprocess.run(["perf", "record", "-qgNB", "-e", "cpu-clock", "-F", "499", "-C", cores, "-o", data.name, "sleep", str(seconds)], check=True)
        ended.wait()  # so that reading it disturbs nothing
        text = subprocess.check_output(["perf", "script", "-i", data.name, "--no-inline", "-F", "comm,pid,ip,sym"], text=True, errors="replace")
    stacks = collections.Counter()
    for event in text.strip().split("\n\n"):
        head, *frames = event.strip().splitlines()
        command, pid = head.rsplit(None, 1)
        names = [frame.split(None, 1)[1].rpartition("/")[2] for frame in reversed(frames)]
        stacks[";".join([kinds.get(pid, command), *names])] += 1
    with gzip.open(path, "wt") as file:
        file.writelines(f"{stack} {count}\n" for stack, count in stacks.items())


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--dir", required=True, help="the fleet's")
parser.add_argument("--out", required=True)
parser.add_argument("--start", type=float, default=0, help="when to begin, in Unix seconds")
parser.add_argument("--seconds", type=float, default=0, help="how long to meter; 0 is until the generator ends")
parser.add_argument("--profile", type=float, default=0, help="seconds")
parser.add_argument("command", nargs="+")
args = parser.parse_args()

with open(args.out + ".report.json", "w") as report, open(args.out + ".log", "w") as log:
    generator = subprocess.Popen(args.command, stdout=report, stderr=log)
kinds, start, ended = processes(args.dir, generator.pid), args.start or time.time(), threading.Event()
if args.profile:
    middle = start + (args.seconds - args.profile) / 2 if args.seconds else start + args.profile
    threading.Thread(target=profile, args=(middle, args.profile, kinds, args.out + ".stacks.gz")).start()
time.sleep(max(start - time.time(), 0))
before = sample(kinds)
if args.seconds:
    time.sleep(max(start + args.seconds - time.time(), 0))
else:
    os.waitid(os.P_PID, generator.pid, os.WEXITED | os.WNOWAIT)  # which leaves its totals to be read
use = collections.Counter()
for (name, owner), total in sample(kinds).items():
    use[name] += total - before[name, owner]
status = generator.wait()
with open(args.out + ".use.json", "w") as file:
    json.dump({**use, "cores": len(CORES), "ended_after": time.time() - start, "status": status}, file)
ended.set()
if status:
    print(*read(args.out + ".log").splitlines()[-1:], file=sys.stderr)
sys.exit(status)
