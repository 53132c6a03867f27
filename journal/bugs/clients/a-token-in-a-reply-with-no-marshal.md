# A token stayed in a reply with no `Marshal`

- About: a token among a gRPC reply's bytes
- State: fixed
- Commit: dc537d75

**Found by** an independent test of the clients, by a model.

**How it showed.** A gRPC caller's type kept its bytes, and had only `Unmarshal`. The [reply's token](tokens-in-grpc-replies.md) stayed among those bytes.

**Cause.** The caller's codec asked for the `Marshal` that only a sender needs.

**Fix.** It takes the token from any message with no room for it, at the cost of one pass over the fields.

**Test.** `TestAReplyThatCannotMarshalItselfHasItsTokenTaken`.
