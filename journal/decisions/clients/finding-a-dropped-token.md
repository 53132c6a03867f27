# Rolling tokens out, and finding one that is dropped

- About: rollouts, clients' names, `WP.TOKEN` and a store for express-session
- State: current
- Commit: 019f8c75

## The problem

A trial of moving a booking from Valkey found three gaps. A stock client read an old fare 20 times of 20 after a change of region. So did a plain `fetch` to an entry point, and no metric showed it. And an upgraded service gave its old callers 400, unless every route became an entry point, which reads with no past.

## Calls with no token

| option | outcome |
| --- | --- |
| Start an empty session, and log it. | It reads old values for as long as the rollout lasts. |
| Sync with every region before the handler runs. | Middleware would need a client, and a request that never uses the cache would pay the trip and fail in a partition. |
| Give the session the mark of every region. | Chosen. The first cache call resolves it, here or in a callee, as for a stream. |

The option is off by default, since a dropped token would then show only as a slow call, and as refusals in the first partition. Webhooks have an option of their own, because they must win over an entry point such as `/`, while a rollout must leave browsers' entry points alone.

## Counting

Servers count the calls that come with the token `new`, by the name that `CLIENT SETNAME` gave. Counters in the middleware would need a metrics library in each of three languages, and would miss a service that makes a new session by hand. A node tells 200 names apart, since each is a label. A client's default name is its program's, so that the counts mean something before anyone has set one.

## `WP.TOKEN`

Pools share a connection among tasks. If a token from behind a partition were simply merged, every later task on that connection would be refused. So the command first makes one read with the token, and joins it only if that succeeds. It resolves marks too, so a stock client needs to know nothing of them. It refuses another cluster's token, which the connection could not keep.

## A store for express-session

express-session tells a store nothing of the request. An ambient session would supply it, but is outside the promise. So each request gets its own store and middleware.

| way to keep a racing save from undoing a logout | outcome |
| --- | --- |
| A mark that the logout leaves. | Django's engine had that, and a save could outlive the mark. |
| A live key that saves extend, as Django's has now. | No command with a token changes a TTL. |
| A live key that is written once. | Chosen. A login ends after 30 days by default, and an abandoned one keeps that small key until then. |
