# Changing a TTL

- About: `EXPIRE` that revives nothing
- State: open: [a late extension](../../bugs/writes/an-expiry-against-an-extension.md)
- Commit: e037b41c

connect-redis extends a session with `EXPIRE`, and logged active users out while that was refused. A change must never bring back or outlive a value that another write replaced.

These were weighed by reasoning; only the last was built.

| option | what decided |
| --- | --- |
| read, then `SET` again | The new version beats a concurrent delete: a user who logged out is logged in again. |
| the value again, one step above its version | It could beat a fill that followed the expiry, which lies a step above too. |
| only the new deadline, joined to the history | A replica that has already freed the value cannot honour it, so replicas diverge. |
| the value again at the same version, ordered by an ID of its own | Whatever replaces the version replaces the change, and a replica that freed the value gets it back. |

The price is that the value travels again, and that a region which saw a key expire can see it return, when a change made in time arrives late. Letting the expiry win would converge too, but would log the user out because of a slow link.

A deadline that has already passed is a delete, as in Redis. It was first built as one more change of TTL, and then lost to a later extension from another region: a value ended by `EXPIRE k 0` came back 10 times of 10, and never after `DEL`. The key is read first, so one that is absent gets no tombstone.

The entry server reads first, and then names the version. A single step at the replica would let a late hedge touch a later value. The coordinator must still hold that version, which shows that no tombstone above it can have been purged.

The simulator gives each change a deadline of its own, and checks that it touches no later write, that a session never sees an expiry which it has changed, and that replicas agree on the expiry. A variant that retimes whatever version it finds fails at seed 92.
