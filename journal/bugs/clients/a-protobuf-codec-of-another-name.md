# A protobuf codec of another name

- About: gRPC replies that bring no token
- State: replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md)
- Commit: dc537d75

**Found by** an independent test of the clients, by a model.

**How it showed.** With `CallContentSubtype("vtproto")`, no reply after a stream's first brought a token, and 6 of 6 reads were stale. Behind a later interceptor's codec, a type with no `Marshal` kept the token among its bytes.

**Cause.** Only the content type said that replies are protocol buffers. The check for a replaced codec asked for a `Marshal`.

**Fix.** A server cannot ask gRPC for a stream's codec, but it can have a message encoded. It does so with and without the token's field, and uses that field if the bytes differ. A JSON codec fails that trial, so its first reply is still refused. The caller wraps a codec of any name, and refuses any reply with no room once that was replaced, unless the content type names JSON.

**Tests.** Those of `client/wpgrpc/codecs_test.go`.

**Cost.** Under another name, three encodings of an empty message for each reply that has a new token; not measured. A content subtype that a later interceptor adds no longer replaces an earlier one's codec, unless the method's replies are known to have room.

**What stays.** With a codec that drops unknown fields, such as JSON, later replies bring no token until the end, as 7bc46f7's manual says of all streams. To refuse them would break such programs for a mere read, and any relay whose callee's trailer arrives while it still forwards replies. `TestLaterRepliesCarryTheTokenInJSON` is expected to fail.
