// Which session is current.
//
// A socket keeps the async context in which it was opened. So a pool that connected during one request calls every later
// request back in that one's session. Once that request is over, its session is withheld from all that the socket's
// events start. Its own background work, in promises and timers, goes on in it.
import { AsyncLocalStorage, createHook, executionAsyncResource } from "node:async_hooks";
import { WaypointError } from "./errors.js";
import type { Session } from "./session.js";

/** One call of `run`, so that a callback can enter a session again on purpose. */
interface Scope {
  session: Session;
}

const SOCKETS = new Set(["TCPWRAP", "TLSWRAP", "PIPEWRAP"]);
const openedIn = Symbol("openedIn");
const withheld = Symbol("withheld");

interface Resource {
  [openedIn]?: Scope;
  [withheld]?: Scope;
}

const scopes = new AsyncLocalStorage<Scope>();
const answered = new WeakSet<Session>();

function withheldHere(): Scope | undefined {
  const resource: Resource = executionAsyncResource();
  const opener = resource[openedIn];
  return opener && answered.has(opener.session) ? opener : resource[withheld];
}

const descent = createHook({
  init(_id, type, _trigger, resource: Resource) {
    resource[withheld] = withheldHere();
    if (SOCKETS.has(type)) resource[openedIn] = scopes.getStore();
  },
});

/** Middleware calls this before its first request. */
export const watchSockets = (): void => void descent.enable();

/** Takes note that the session's request is over. */
export const noteAnswered = (session: Session): void => void answered.add(session);

export const runIn = <T>(session: Session, task: () => T): T => scopes.run({ session }, task);

/** The session of the async context, even if that is withheld. */
export const ambientSession = (): Session | undefined => scopes.getStore()?.session;

export function currentSession(): Session {
  const scope = scopes.getStore();
  if (!scope) throw new WaypointError("NOSESSION", "there is no session here; call this inside session.run()");
  if (scope === withheldHere()) {
    throw new WaypointError("NOSESSION", "this callback comes from a connection that a finished request opened; use a promise, or AsyncResource.bind(callback)");
  }
  return scope.session;
}
