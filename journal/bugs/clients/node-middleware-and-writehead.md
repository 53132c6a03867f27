# Node.js middleware that changed what writeHead does

- About: a bad header that ended the process
- State: fixed
- Commit: 4d387a64

Found by an independent test of the Node.js and Python clients, by a model.

## How it showed

- A file name that was not Latin, in `writeHead`, ended the process. Without the middleware the request gets a 500.
- A proxy that passed `rawHeaders` lost all but the last `Set-Cookie`.

## The cause

The middleware holds `writeHead` back until the body begins, so that the token is the latest. The real call then threw inside a stream's `write`, where nobody catches. It also set its own header first, after which Node 20 sets each given field over the last.

## The fix

The call is first made on a response that goes nowhere, so it throws just what Node would, and when. Checking names and values by hand would have missed the status and the rules for trailers. The middleware then sets the fields itself, and joins repeated ones. It counts the header as sent only once that has succeeded.

A second test, also by a model, showed that HTTP/2 was left out, and still died of an undefined value. It has no response that goes nowhere, so the fields are set at once, which checks them. What it refuses only as the header leaves, such as `Transfer-Encoding`, now resets that stream with a warning, where plain Node would have thrown from `writeHead`.

## Tests

"In HTTP/2 a bad header fails only its own response". The cases "a bad ... is thrown by writeHead" and "the repeated fields ... are all sent" in `clients/node/test/http.test.ts`.

## Cost

An explicit `writeHead` builds its header twice. Not timed.
