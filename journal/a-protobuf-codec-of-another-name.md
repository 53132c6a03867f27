# A protobuf codec of another name

**Found by** an independent test of the clients, by a model.

**How it showed.** With `CallContentSubtype("vtproto")`, no reply after a stream's first brought a token, and 6 of 6 reads were stale.

**Cause.** Only the content type says that replies are protocol buffers.

**Open.** No fix was built. A server cannot ask gRPC for a stream's codec. To add the field whatever the name would let a JSON codec drop it silently, where a first reply is now refused. Registering the codec as `proto` avoids it. `TestRepliesCarryTheTokenThroughAProtobufCodecOfAnotherName` is expected to fail.
