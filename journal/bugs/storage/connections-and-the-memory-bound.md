# Idle connections passed the memory bound

- About: how many clients fit
- State: fixed
- Commit: b447f988
- Test: `TestASmallNodeTakesFewerClients`

Found by an independent test of disks and memory, by a model.

## How it showed

A node with a limit of 64 MiB occupied 227 MiB with 15,000 idle connections. Its bound is 180.

## The cause

Nothing counted a connection's own memory, and `max-clients` was 20,000 whatever the limit.

## The fix

A node takes only the connections that fit in 48 MiB and an eighth of its limit, at 8 KiB each, or 16 with TLS. 3,500 idle TLS connections measured 15.8 KiB each. The same load now ends at 137 MiB.

## Tests

`TestASmallNodeTakesFewerClients`.

## Cost

A node under 866 MiB takes fewer than 20,000 clients, or under 2.1 GiB with TLS. It says so as it starts.
