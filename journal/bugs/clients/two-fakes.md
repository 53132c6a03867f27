# Two fakes took each other's tokens

- About: fakes that took each other's tokens
- State: fixed
- Commit: e74b5731

**Found by** a second independent test of the clients, by a model.

In Python and Node.js, a fake's token was a set of places in its own list of writes, and named no fake. A write to one fake made another show writes that the session had never seen, so code that dropped a token could pass its test. A token now names its fake, which returns other fakes' parts as a cluster does. Go's fake already refused them.

"two fakes keep their pasts apart" shows it in both languages. It costs nothing.
