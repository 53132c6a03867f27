# Upgrading loaded clusters

- About: upgrades from every release by the changelog's steps, and old clients
- State: current
- Commit: 3f9ed93f

`test/upgrade` opens small archives of each release's directories. It does not show that the changelog's steps work for an operator, or what an old client meets. So we took those steps with each release's own binary.

## Data and tokens

Each cluster had two regions of three `waypoint serve` processes on one machine, with settings files, keys and passwords. It took about 25,000 writes: sets, deletes, fills and TTLs, most of them JSON. Where the release has them, those included atomic writes, revisions, changes of TTL and a scope. A further 200 MiB was written and deleted, to fill the journals.

A writer was at work on every node as all got `SIGTERM`. We removed `init`, and started 5fb4e5d5 on the same directories.

| from | keys | of those, deleted or expired | with a TTL | old tokens | from the stop to the first reads |
| --- | --- | --- | --- | --- | --- |
| 6069996 | 12,377 | 2,805 | 2,599 | 877 | 3.2 s |
| 7bc46f7 | 11,937 | 2,800 | 2,597 | 877 | 3.8 s |
| cd69611 | 12,065 | 2,236 | 3,355 | 1,002 | 3.0 s |
| 4eca8de | 15,645 | 3,046 | 2,777 | 1,015 | 2.7 s |

Nothing was wrong, then or after a further restart. `status --check` passed. Every node gave every value, and took every old token for a read. Each token also wrote. In both regions, the listing was exact and each deadline was within 250 ms of the old one. An earlier run, a few commits before, passed too.

Not tried: relays, `evict`, delays between regions, and killed nodes, which the archives cover.

## The clients of 6069996

Programs with its Go, Node.js and Python clients stayed connected through that upgrade, each in one session. They read, wrote, loaded and passed their tokens to each other, with no error.

We also ran that release's own suites of clients and its conformance stories against the new server. Only their way of founding a cluster was changed. Every failure was one of three deliberate changes:

| an old client | meets |
| --- | --- |
| calls `Warm` | `ERR`, which names the remedy |
| writes with a message's ID | `BADID`, which names the remedy |
| reads through a `Set` that raced a load, or a `SetRow` | the `Set` stands, and the `SetRow` is loaded once more |

These begin when the servers are upgraded, and so before the new clients are deployed. The changelog's steps had allowed for that only with messages.
