# Where the documents disagreed

- About: which of two promises stands, in twenty places
- State: current
- Commit: 9a9a0e38

An independent model that listed the promises found twenty places where two documents said different things. Each keeps its stronger promise. Where the product falls short of that, the difference is a known issue.

| subject | what stands | the difference |
| --- | --- | --- |
| Going back in a cut | A refused session can return to the region that has its past. | Known issue: refused everywhere. |
| Overload | It turns away only new sessions. | Known issue: a machine that is short of CPU. |
| Who is refused | Only those in the table of promise 3. | Known issues: healings, and writes that outrun a link. `ErrTryAgain` now names replicas that are down. |
| `ERR` | No write was made. | Known issue: a script's own error. That is also a promise, to act as Redis does, so the two cannot both hold. |
| A TTL beside two fills | The change holds. | The other page was outdated, and a test now demands the new deadline. |
| Short stalls | A plain write that waited undoes no later one. | Known issue: a write that got no answer. |
| Exports | They have every acknowledged write. | Known issue: a region that is away. Failing there was weighed. Scripts that save a region in an outage rely on the status 0. |
| Clocks | No promise depends on them. | Known issues: clocks that are all fast, and a rebooted region that waits. |
| Marks | `WP.TOKEN` takes them too, and a retirement ends no stream. | The manual had left out the command. Known issue: a mark of a retired region. |
| `restart` | No node stops if any would not start again. | New peer ports broke that, and [are refused](../../bugs/recovery/gaps-in-the-tools.md). The check still replays no journal, but a node starts from a damaged one. The help points to the cases of a replay. |
| `safe-to-stop` | Two replicas must hear each other. | Only the help was weaker. |
| Killing every process | It loses nothing. | Known issue: some file systems. |
| Restores | Replaced values show only if no node knows of later writes. | Known issue: such a node has yet to answer. |
| Expiry | An expired key stays a miss, and is not counted. | Known issues, under expiry. |
| A message's write | It loses to every later write. | Known issue: a writer with a slow clock that has not heard of the sending. |
| A full shard | Deletes work. | [Fixed](../../bugs/recovery/long-replies-on-a-full-shard.md). The sentence on `evict` was about the disk's budget alone, and now says so. |
| Every port | It uses TLS and a password. | The page now names its two exceptions, one of which is a setting that is off by default. |
| Two replicas down | Sessions that leave the region can write. | Known issue. The runbook now says which calls the shard refuses. |
| A paused node | It costs a tenth of a second. | The README now gives the size of that cluster, and the result on overloaded hosts. |
| Sizing | | The README now says that bookings were aborted at 4 million a second. |
