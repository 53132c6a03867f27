# A gRPC reply with no room for a token

- About: gogofaster's messages
- State: replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md)
- Commit: c184f46b

**Found by** an independent test of the clients, by a model.

**How it showed.** A server sent its header, wrote to the cache and replied. If its message was gogofaster's, the stream failed, 30 times of 30. If only the caller's was, the caller read stale, 20 of 20. 7bc46f7 read stale in both.

**Cause.** Such a type drops unknown fields, and [a wrapper misled other interceptors](tokens-in-grpc-replies.md).

**Fix.** The caller takes the token from the bytes, by wrapping the call's codec, which is beneath every interceptor. It leaves alone methods whose replies are known to have room, and codecs that are not for protocol buffers.

A server has no codec for one call. It sends a wrapper, but only if it holds gRPC's own stream, so that no interceptor follows, and the codec has taken that in a trial.

**What stays.** Otherwise, or if the type has no `Marshal`, a first reply that the header does not cover is refused, and later ones have no token. `TestRepliesWithNoRoomForUnknownFieldsCarryTheToken` is expected to fail.

**Tests.** `TestRepliesThatMarshalThemselvesCarryTheTokenWithNoRoomForIt` and `TestAReplyIsRefusedRatherThanGivenAnotherTypeWhereThatShows`.

**Cost.** The caller copies each such reply twice; not measured. A server's stats handlers see the wrapper. For such a method, a content subtype that a later interceptor adds no longer chooses the codec.

**Afterwards.** An independent test of this fix, by a model, found two bugs in it.

| showed | cause | fix and test |
| --- | --- | --- |
| A type that keeps its bytes got the token in its payload, in 20 of 20 replies. | The caller merged the token, and left it there. | It is cut out, and a server adds none to bytes that are no protocol buffer, where it could not be found for sure. `TestAReplyThatKeepsItsBytesHasNoTokenAmongThem` |
| Reads were stale, 30 of 30, if a later interceptor of the caller's forced a codec. | gRPC takes the last codec, so the wrapper was dropped. | Such a reply gets `ErrNoToken`. `TestAReplyIsRefusedIfALaterInterceptorsCodecWouldDropItsToken` |

That caller cannot tell whether a reply had a token, so all its streams of such messages fail until the interceptor is chained before `DialOptions`.
