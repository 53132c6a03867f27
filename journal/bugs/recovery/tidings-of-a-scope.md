# Tidings of a scope

- About: a scope emptied by a region that never wrote
- State: open
- Commit: 995d1be3

**Found by** an independent test of membership changes, by a model.

**How it showed.** A scope had two regions, and one of them never wrote. That one died and was retired with `--gone`. The scope lost all its values. While the region was only out, the healthy ones stopped seeing each other's writes, of any key.

## The cause

A third region, outside the scope and nearer to the dead one, had heard it for 25 ms longer. Its sessions took on that time. The scope's shards could get their watermark from no third region, and so never reached it. The final time must cover all that was shown, so the shards recorded a loss.

## The fix

With each watermark that goes to an outside region go `Tidings` of the scopes' shards on the same node: their positions, branches and watermark, and no key. The stream's watermark goes no further than they do. An outside region passes them on when a region of the scope reports that it misses the origin, and ahead of each poll of a retired one. A replica that has exactly those positions takes the watermark.

A scope that was being written is covered otherwise. Outside regions [hold their floor back](a-scopes-dead-region.md) to what it has, and the final time now need only cover floors, not cuts. So the dead region's history ends where the scope's copy of it does. **A wrong guess:** that floors were all. A plain read of a visitor's write looks as far as the cut, and the simulator gave its session `LOST` in 1 of 8,000 schedules. The final time also covers such views.

Between a retirement and its seal nobody takes them, since aggregators must all find the same final time.

| option | verdict |
| --- | --- |
| Hold outside regions' cuts back to the scope's | One far partition would stall them all. |
| An inquest before hiding | Sessions depend on times, so a busy cluster always has a dependent. |
| Raise the watermark on trust | A stale read, if a write was missed. |
| Tidings that the stream does not wait for | A read can close time in one shard ahead of its twin, and the cut would pass them. |

## What stays

A scope that did miss a write, of a time that an outside region has shown, still drops its older values in that shard. That takes its other regions to have been out for over 400 ms, as the outside region saw it. So may one whose group in the dead region was out, or under audit, as it died. Tidings are kept in memory, and are lost if all three outside replicas restart before they have passed them on.

## Tests

`internal/lab/sim/tidings_test.go` has both outcomes, and the stall. Random schedules excuse the loss only if they have faults beyond the region's death and cuts of its own links.

## Cost

About 30 bytes for each shard, list of regions and outside region, with each message of a stream. A scope's group that lags holds its twin's stream back by up to 48 ms. Outside regions learn how many writes a scope has had.
