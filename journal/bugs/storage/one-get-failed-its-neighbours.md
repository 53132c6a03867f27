# One refused GET failed its neighbours

- About: an `ERR` for a whole run of reads
- State: fixed
- Commit: 62c97fe3
- Test: `TestARefusedGetFailsAlone`

Found by an independent test of commands, and another of membership, by a model.

## How it showed

A pipelined `GET` of a reserved key, or of an abandoned scope, gave its `ERR` to every `GET` beside it.

## The cause

A run of `GET`s is one read, and only `TRYAGAIN` was traced to the keys to blame.

## The fix

After `ERR`, each is run alone, as mixed reads and writes already were. `LOST` and a cut-off node concern the whole connection, and still fail the run.

## Tests

`TestARefusedGetFailsAlone`.

## Cost

None without such an error.
