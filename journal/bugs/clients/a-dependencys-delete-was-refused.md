# A dependency's delete was refused after its commit

- About: `LATEWRITE` after a commit
- State: open
- Commit: e80e8188

Found by an independent test of the middleware, by a model.

## How it showed

Behind three HTTP middlewares, a FastAPI `yield` dependency committed, and its delete then got `LATEWRITE`. 34 of 50 old rows stayed in the cache. No release had this.

## The cause

The dependency ended while outer layers still held the last chunk, so the response counted as in mid-stream.

## The fix

A route with such a dependency has no write refused. Its response is broken off at the end if the caller would miss the write: no old row stayed, and all 50 responses failed.

That also met a whole response that HTTP middleware and GZip had turned into a stream. The middleware now knows what class of response the route gave. Unless that is a stream, it holds the parts, up to the body's size and 1 MiB more, and the token covers the dependency. A true stream or a longer file is still broken off, which `Depends(..., scope="function")` avoids.

## Tests

`test_a_dependency_may_write_before_the_end_of_its_stream_arrives`, and `test_dependency_comes_back_with_a_whole_response`.

## Cost

Such a response is copied, and waits for its dependencies.
