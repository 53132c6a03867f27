"""Prints where the time went in each step that host.sh ran.

Hosts are ranked by their own typical booking, or by when their preload ended. The exit status
is 1 if an answer was wrong, or if a generator gave no record.
"""

import argparse
import collections
import gzip
import json
import pathlib
import subprocess
import sys


def load(path):
    text = path.read_text() if path.exists() else ""
    return json.loads(text) if text else None


class Host:
    def __init__(self, use_path):
        self.index = use_path.name.split(".")[0]
        self.use = collections.Counter(load(use_path))
        self.report = load(use_path.with_name(self.index + ".report.json"))
        self.record = use_path.with_name(self.index + ".record.json.gz")
        self.stacks = use_path.with_name(self.index + ".stacks.gz")

    def rank(self):
        return self.report["latency"]["booking"]["p50_ms"] if self.report else self.use["ended_after"] * 1000

    def cores(self, kind):
        return (self.use[kind + "_user"] + self.use[kind + "_system"]) / self.use["seconds"]


def times(report, key):
    return "{p50_ms:,.0f} / {p99_ms:,.0f}".format(**report["latency"][key])


def print_run(report, hosts):
    ops, setup, client = max(report["ops_per_s"], 1), report["setup"], report["client"]
    bookings = report["latency"]["booking"]["count"] + report["turned_away_bookings"] + report["shed_bookings"]
    print(f"  done {ops:,.0f} of {setup['offered_ops_per_s']:,.0f} a second; {report['generators_heard']} of {setup['generators']} generators;",
          f"wrong {report['wrong_answers']}, aborted {report['aborted_bookings']}, refused {report['refusals']};",
          f"bookings turned away {report['turned_away_bookings'] / max(bookings, 1):.1%}, shed {report['shed_bookings'] / max(bookings, 1):.1%}")
    print("  ms, p50 / p99:", "; ".join(f"{key} {times(report, key)}" for key in ("booking", "read", "write", "generator_lag", "round_trip")))
    if report["latency"].get("bystander", {}).get("count"):
        print(f"  bystanders: {times(report, 'bystander')}, aborted {report['aborted_bystanders']}")
    for span in ("before_faults", "around_faults"):
        if span in report:
            print(f"  {span}: booking {times(report[span], 'booking')}; bystander {times(report[span], 'bystander')}; aborted {report[span]['aborted_bookings']}")
    print("  µs an operation:", ", ".join(f"{kind} {sum(h.cores(kind) for h in hosts) * 1e6 / ops:.1f}" for kind in ("nodes", "relay", "generator")))
    print(f"  clients: {report['commands_per_socket_write']:.1f} commands a write, {client['hedges']} hedges, {client['retries']} retries, {client['failovers']} failovers")
    if nodes := report.get("nodes"):
        print("  nodes:", ", ".join(f"{nodes[key]} {key}" for key in ("hedges", "repairs", "shard_copies")) + ";",
              f"replication lag up to {max(m['replication_lag_ms'] for m in report['timeline'])} ms")
        if causes := nodes.get("repair_causes"):
            print(f"  repairs by cause: {causes}; {nodes['repeated_writes']} of {nodes['replicated_writes']} writes came twice")
    own = sorted(h.report["latency"]["booking"]["p99_ms"] for h in hosts if h.report)
    print(f"  the median host's own p99: {own[len(own) // 2]:,.0f} ms")


def print_host(name, host):
    line = f"  {name} ({host.index}): ended after {host.use['ended_after']:.1f} s"
    if r := host.report:
        line += f"; booking {times(r, 'booking')}; aborted {r['aborted_bookings']}; generator {host.cores('generator') * 1e6 / max(r['ops_per_s'], 1):.1f} µs an operation"
    print(f"{line}; stolen {host.use['steal'] / host.use['seconds']:.2f} cores; idle {host.use['idle'] / host.use['seconds']:.2f}")


def print_shares(hosts):
    use = sum((h.use for h in hosts), collections.Counter())
    whole = sum(h.use["seconds"] * h.use["cores"] for h in hosts)
    shares = {"nodes": use["nodes_user"], "nodes in the kernel": use["nodes_system"], "relay": use["relay_user"] + use["relay_system"],
              "generator": use["generator_user"] + use["generator_system"], "stolen": use["steal"], "disk": use["iowait"], "idle": use["idle"]}
    shares["network and the rest"] = whole - sum(shares.values())
    print("  cores, up to the 90%:", ", ".join(f"{name} {share / whole:.0%}" for name, share in shares.items()))
    rates = {name: total / use["seconds"] for name, total in use.items()}
    print("  a host's threads that are ready and have no core:", ", ".join(f"{name[:-6]} {rate:.2f}" for name, rate in rates.items() if name.endswith("_ready")))
    print("  a host, each second:",
          ", ".join(f"{rate / 1e6:.1f} MB {name[:-6]}" for name, rate in rates.items() if name.endswith("_bytes") and rate > 1e5) + ",",
          ", ".join(f"{rate:,.0f} {name}" for name, rate in rates.items() if name.endswith(("_packets", "switches")) and rate > 10))


def print_profile(name, host, lines):
    processes, functions = collections.Counter(), collections.Counter()
    with gzip.open(host.stacks, "rt") as file:
        for stack, count in (line.rsplit(None, 1) for line in file):
            frames = stack.split(";")
            processes[frames[0]] += int(count)
            functions[f"{frames[0]}: {frames[-1]}"] += int(count)
    print(f"  the profile of {name}, {host.stacks}")
    for what, count in processes.most_common(6) + functions.most_common(lines):
        print(f"    {count / processes.total():6.1%} {what}")


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("waypoint", help="the program, which merges the records")
parser.add_argument("results", type=pathlib.Path, help="a folder with every host's results, at any depth")
parser.add_argument("names", nargs="*", help="steps; by default all")
parser.add_argument("--functions", type=int, default=30, help="how many to list from a profile")
args = parser.parse_args()

steps, failed = collections.defaultdict(list), False
for path in args.results.rglob("*.use.json"):
    steps[path.parent.name].append(Host(path))
for step in args.names or sorted(steps):
    print(step)
    hosts = sorted(steps[step], key=Host.rank)
    failed |= not hosts or any(h.use["status"] for h in hosts)
    if records := [h.record for h in hosts if h.record.exists()]:
        merged = subprocess.run([args.waypoint, "bench", "merge", "--json", *records], capture_output=True, text=True, check=False)
        if merged.stdout:
            print_run(json.loads(merged.stdout), hosts)
        if merged.returncode:
            failed = True
            print("  " + merged.stderr.strip())
    elif broken := [h.index for h in hosts if h.use["status"]]:
        print("  failed on hosts", *broken)
    if hosts:
        most = (len(hosts) * 9 + 9) // 10
        marks = {"the median host": hosts[(len(hosts) - 1) // 2], "the host at 90%": hosts[most - 1], "the last host": hosts[-1]}
        for mark in marks.items():
            print_host(*mark)
        print_shares(hosts[:most])
        for name in ("the median host", "the last host"):
            if marks[name].stacks.exists():
                print_profile(name, marks[name], args.functions)
sys.exit(failed)
