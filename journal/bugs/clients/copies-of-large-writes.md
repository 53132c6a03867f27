# Copies of large writes choked the client's link

- About: hedges that choked a link
- State: fixed
- Commit: 58d5dbaa

**Found by** an independent test of the Node.js and Python clients, by a model: of sixteen writes of 1 MiB over 100 Mbit/s, up to ten failed after 5 s, with some 130 copies sent. They need 1.4 s.

## Cause

A `PING` cannot pass a large value, and the clients allowed that at most 64 ms, or 50 in Go. They then took the connection for silent and sent whole copies, which slowed the link further.

## Fix

In all three clients:

- Unanswered large values add to a connection's patience at 8 MiB/s, up to 500 ms. That is enough where writes share a connection, since each reply counts as life.
- A client's extra copies of large commands draw on a ration of 1 MiB/s. A copy that is answered first gives its share back, so writes still leave a paused server in quick succession. This is what helps Python's threads, which have a connection each.

Counting the progress of the send queue as life was not tried: Node.js cannot see the kernel's part of it, which holds megabytes.

## Tests

The stories "copies of large writes do not choke a slow link" and "large writes leave a silent server".

## Cost

A write of 1 MiB leaves a paused server after about 130 ms, and 4 MiB or more that are under way after 500 ms. If its copy meets silence too, the next waits about a second for each MiB.
