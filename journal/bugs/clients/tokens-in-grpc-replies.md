# A gRPC stream's header and replies lacked the callee's write

- About: a stream's header and replies
- State: replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md)
- Commit: d144176e
- Test: `TestHeaderCarriesTheTokenHoweverItIsSent`

**Found by** an independent test of the Go client, by a model.

| how it showed | cause | fix |
| --- | --- | --- |
| After `grpc.SendHeader(ctx)`, 20 stale reads of 20 | That function finds the stream in the context, and so passed our wrapper. | The context brings the header up to date when that function asks it for the stream. |
| After a header, a write and a first reply, 20 of 20 | gRPC has no metadata between the header and the end. | A reply brings any later token in an unknown protobuf field, which the caller takes out. So every reply has it, not only the first. |
| After `stream.Header()`, 26 of 20,000 | gRPC wakes the caller before it tells the stats handler. | `Header` merges too. |
| With gogo's messages, 9 later replies of 10, in a later independent test | Only messages of the second protobuf API were looked at, and the first may drop unknown fields. | They are wrapped in one that marshals itself, and adds or takes out the field. `TestRepliesOfTheFirstProtobufAPICarryTheToken` shows it. Interceptors nearer the wire see the wrapper. |
| With that wrapper, caller and server panicked on gogo's `customtype` and `stdtime`, in an independent test of the clients, by a model | It encoded the message by the second API's reflection. | It calls the message's own `Marshal` or `XXX_Marshal`, and their inverses. The same test now has such a field. A message with neither, from generators before 2018, goes unwrapped and so without the token. A codec that takes only its own concrete types refuses the wrapper. |
| An interceptor that masks card numbers skipped wrapped replies, in another independent test, by a model | It goes by the reply's type, as some codecs do. Asking the codec first was tried, and does nothing for interceptors. | The wrapper is gone. A copy of the reply has the token in `XXX_unrecognized`, and needs no methods. The same test shows it. A type without that field, as from gogofaster, again has no token in mid-stream, as in the last release: `TestRepliesWithNoRoomForUnknownFieldsCarryTheToken` is expected to fail. |

Wrapping the stream in the context was the obvious fix for the first, but `grpc.SetSendCompressor` takes only gRPC's own type. Setting the header at every look-up would send one ahead of errors, which stops gRPC's retries. Holding the header for the first reply would hang a caller that waits for it.

If the caller has not said that it takes the field, or the codec is not protobuf, a first reply that the header does not cover fails with `FailedPrecondition`. Later ones are covered at the end, as before.

`TestHeaderCarriesTheTokenHoweverItIsSent` and `TestEveryReplyCarriesTheToken` show the first two. The third is a race, which only the independent test's 20,000 calls show; it now finds none. A reply that follows a move of the session is copied once, and grows by a token.
