# A loader's error erased a written value

Found by an independent test of read-through with missing rows, by a model.

## How it showed

With the database down, two read-through calls around a `SetRow` left the key a miss for everyone, 5 times of 5. No release had this.

## The cause

A loader's error is sent as an absence. The first made the `SetRow` disputed, so the second call's miss passed over it, and its absence replaced it as a row would.

## The fix

A replica refuses an absence that would replace a written value, with `STALE`. The client then marks its token, as for any absence that the cache does not take.

## Tests

`TestAbsenceErasesNoValueThatItsMissPassedOver`.

## Cost

A disputed value whose row is really gone stays for plain reads until its delete comes.
