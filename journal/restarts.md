# Coming back: taking a seat, resuming, refounding

## The problem

A replica that acknowledged a write, crashed and came back with less than it had can make a confirmed write vanish. A cluster whose processes are all killed at once must also come back, with nobody left to vouch for anybody.

## Options for the second case

1. **A new epoch whenever two seats are out.** New logs mean that other regions cannot continue their streams, and must copy state across the wide area. For a plain restart of everything that is the whole data set, between every pair of regions. Rejected by that arithmetic; not built.
2. **Treat a provably whole journal as a long pause.** If every promise is journalled before it is made (entries before they are sent or acknowledged, fences before they are answered, and a ceiling ahead of the closed time), a restarted process is indistinguishable from one that was stopped with SIGSTOP. The protocol already tolerates pauses of any length. Logs and positions carry on, and no other region notices.

We chose 2, and kept new epochs for the case where data may really be gone.

What makes 2 dangerous is a disk that looks whole and is old. So it is the last resort: with both peers active, a seat always fences its past and copies, and its disk only shortens that. A seat resumes only when a peer that is itself complete knows it by an incarnation that its copy continues, and the reverse. Each start takes a new incarnation, so a disk from an earlier start fails that test.

## Smaller choices

- **No incarnation tags on entries.** An old disk could hold entries that a later incarnation replaced. Only uncommitted entries of the seat's own log can ever be replaced, so a takeover drops exactly those.
- **One acknowledgement for everything.** A report carries a position and one bound on the stamps given. A stamp that is too high is still true, so the pair acknowledges the whole log, can be repeated, and needs no special case after a reconnect. The price is that an entry may be told a later stamp than it really got.
- **Copy first, fence second.** A newcomer copies the bulk while the old holder still works, and fences it only when it has caught up. So there is no separate hand-over protocol for planned moves. For the few milliseconds between the fence and the newcomer's first report the group has two seats, and a pause just then stalls it for the length of the pause.
- **A copy carries its own log tail.** The first sketch copied the table and then replayed the log from where the copy began. A 90 GB copy outlasts any log cap, and would restart for ever. Each step now also brings what was logged since the last, and positions move only at the end.
- **A first start is a refounding** with nothing to gather. It is told from a recovery by the grants in the map, so that a group that was wiped whole answers `LOST`, and not a false miss.
