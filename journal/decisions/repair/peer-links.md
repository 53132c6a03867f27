# Peer links: telling a pause from a partition

- About: telling a pause from a partition
- State: current within a region; replaced by [trunks](trunks.md) between regions
- Commit: 9e0842fb

## The problem

Two faults look the same from one end of a TCP connection, and want opposite things.

- After a partition that drops packets, TCP's retransmissions have backed off by seconds. Replicas must agree within 1 s of healing, so the connection has to be replaced.
- A peer that is paused for 2 s has lost nothing, and its kernel still accepts connections. Replacing the connection makes every healthy node send its backlog again, under its lock, just when the tail is being measured.

A node also has a link to most nodes of its region, and nearly all are idle, so heartbeats cannot be frequent.

## Options

Only the last was built. The others were dropped on paper.

| option | why not |
| --- | --- |
| drop after 300 ms of silence and redial | about six reconnections in a 2 s pause, each resending a longer backlog |
| drop after 3 s | a cut of 1 to 3 s would wait out TCP's back-off |
| ask the kernel whether data is being acknowledged | Linux only, and invisible through the dev cluster's delay |
| **keep the suspect connection, and dial a second** | chosen |

## How it works

Whoever receives bytes sends some back within about 100 ms. So silence counts only after a send, and an idle link needs only a rare ping. After 450 ms of it, [a link in use](../membership/restart-storm.md) dials a standby connection every 100 ms. The peer takes that only if it too has heard nothing lately. It counts time in sweeps, which stand still while it is paused, so one that has just woken declines, and the old connection carries on.

After 3 s the old connection is dropped. A dialler with no connection sends data straight behind its hello. When hellos cross, both ends keep the one from the lower node ID, and attempt numbers let a late hello be recognised and ignored.

## Measured

`go test -run xx -bench Heal -benchtime 3x ./internal/link`: the time from the end of a 4 s cut until data has arrived both ways, mean of three, over the dev cluster's simulated network.

| round trip | plain | TLS |
| --- | --- | --- |
| 1 ms | 11 ms | 18 ms |
| 225 ms | 464 ms | 689 ms |

That is two round trips, and three with TLS. The simulated network polls a hanging dial every 10 ms; with real packet loss, add up to 100 ms for the next attempt. The aim of one round trip plus 100 ms cannot be met by a new TCP connection, whose first data arrives after one and a half. TLS takes another 225 ms of the 1 s promise on the longest link. A handshake with early data would win that back, but Go's TLS has none over TCP, and a home-made one is not worth the risk.

With a node stopped by SIGSTOP for 2 s under the booking load, its peer logged no lost link.
