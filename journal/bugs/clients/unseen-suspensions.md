# A write made twice across a suspension

- About: a write that was made twice
- State: fixed
- Commit: ebea7bf1

**Found by** reading, and admitted in [write-ids](../../decisions/clients/write-ids.md).

## Cause

A client replaced an ID that may have landed if, by its own clocks, the ID had been too old when it was made. That is right if a suspension which no local clock shows came before the ID. If it came after the first copy had landed, the write was made again under a new ID, over any later write. The client cannot tell the two apart.

## Fix

An ID that may have landed is never replaced, in any of the three clients. If its TTL ran out in time that the local clocks did not show, or servers take it no more, the call fails with `BADID`, which says that the write may have been made. Ending as a delete, as other expired writes do, would acknowledge a write that perhaps never lived. An ID whose every copy was refused is replaced as before, and the refusal corrects the clock for later calls.

## Tests

The story "a write that may have landed before a suspension takes no new ID". The Go and Node.js tests of an unseen suspension demanded the new ID after an unanswered copy, which is the bug. They now demand success when no copy can have landed, and Go's demands `BADID` and a single ID otherwise.

## Cost

After such a suspension, or a leap of cluster time beyond a write's TTL, writes whose first copy meets silence or a broken connection fail once.
