# A dependency's delete was refused after its commit

Found by an independent test of the middleware, by a model.

## How it showed

Behind three HTTP middlewares, a FastAPI `yield` dependency committed, and its delete then got `LATEWRITE`. 34 of 50 old rows stayed in the cache. No release had this.

## The cause

The dependency ended while outer layers still held the last chunk, so the response counted as in mid-stream.

## The fix

A route with such a dependency has no write refused. Its response is broken off at the end if the caller would miss the write: no old row stayed, and all 50 responses failed.

That failure is open. It also meets a small response that GZip has turned into a stream. `Depends(..., scope="function")` avoids it.

## Tests

`test_a_dependency_may_write_before_the_end_of_its_stream_arrives`.

## Cost

None.
