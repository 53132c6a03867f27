# One port's dropped trailer counted against the whole host

- About: a dropped trailer, and the host's other ports
- State: replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md)
- Commit: 6867c80a

**Found by** a model, in the Node.js client's code.

**How it showed.** After a proxy had dropped a trailer, `node:http` asked no port of that host for one, so sound streams there could be broken off.

**The cause.** A request shows its host and not its port.

**The fix.** The port is noted as the request reaches its agent. One that is made with a list of headers or with `Expect` fixes its header before that, and still goes by the host.

**Test.** "A proxy that drops trailers does not stop node:http asking another port for them".

**Open.** In an independent test, by a model, undici 6 over HTTP/2 was taken for such a proxy. It seems to publish no trailers. An expected failure imitates that.
