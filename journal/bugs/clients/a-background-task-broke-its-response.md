# A background task broke its response off

- About: a replaced token that a fork brought back
- State: fixed
- Commit: 3e102003

Found by an independent test of the middleware, by a model.

## How it showed

Behind two HTTP middlewares and GZip, 123 of 500 FastAPI responses ended in `LATEWRITE`, though their background task never used the cache. No release had this.

## The cause

The task runs in a fork, and all of that was merged back. A token that an outer layer had replaced meanwhile so returned to the session, and counted as news for the caller.

## The fix

Only what the fork has gained is merged back.

## Tests

`test_work_after_the_response_brings_no_replaced_token_back`.

## Cost

None.
