# Third copies of large writes starved second ones

- About: one ration for second and third copies
- State: fixed
- Commit: 8d397e9b

Found by a run of the conformance stories on a busy machine. An independent reading of the clients, by a model, had suspected it.

## How it showed

"Large writes leave a silent server" ended in `UNAVAILABLE` after 5 s in Python: 3 of 12 runs, with the test and its cluster on one core.

## The cause

Copies of large commands draw on one ration. When the sound server was slow for a moment, a write got a third copy, which went back to the silent one. That is never answered, so it kept its half second of the ration, and the other writes' second copies waited. The Go client sends no copy to a server that is down.

## The fix

In Python and Node.js, later copies have a ration of their own. The same story then passed 12 of 12 times there, in 2.4 s at most. It is the only test, and shows the bug only on a crowded core.

## Cost

A slow link may carry copies at twice the rate.
