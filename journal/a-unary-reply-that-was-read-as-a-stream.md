# A unary reply that was read as a stream

**Found by** an independent model testing the clients, from reading the code.

**How it showed.** A gRPC caller that takes every method for a stream, as a generic proxy does, had a unary handler's reply before its token. A cache call before the stream's end missed the handler's writes.

**Cause.** A unary call sent its token only in the trailer.

**Fix.** One that succeeds sends it in the header too. The caller could not read ahead to the trailer, since a real stream may never end.

**Cost.** One more token in each such reply, and one more merge; not measured. An independent model testing the fix found that the header commits the call. So an `Aborted` from an interceptor further out is no longer retried, and 10 of 20 such calls failed. That is milder than a stale read, so the fix stays.

**What is left.** A unary handler that sends its header early still has only the trailer. So does a call that fails, but there the error comes with the trailer.

**Test.** `TestAUnaryReplyThatIsReadAsAStreamComesWithItsToken`.
