// Ambient sessions, which follow the async context. They are an option, since that context is not always the caller's: a
// queue runs a job in the context of the job before, and a pool calls back in that of whoever opened its connection.
import { AsyncLocalStorage } from "node:async_hooks";
import { WaypointError } from "./errors.js";

/** One request, or one call of `run`. */
export interface Scope<Session extends object = object> {
  readonly session: Session;
  ended: boolean;
}

const scopes = new AsyncLocalStorage<Scope>();
let enabled = false;

/** Comes with the process's first client that has the option `ambient`. */
export const enableAmbient = (): void => void (enabled = true);

export const ambientEnabled = (): boolean => enabled;

export const notAmbient = () =>
  new WaypointError(
    "NOSESSION",
    "this call names no session; use request.cache, sessionOf(request) or client.using(session), or else pass { ambient: true } to Client.connect or FakeClient",
  );

export const enter = <T>(scope: Scope, task: () => T): T => scopes.run(scope, task);

/** The scope ends when the task returns, or when the promise that it returns settles. */
export function runIn<T>(session: object, task: () => T): T {
  const scope = { session, ended: false };
  let result: T | undefined;
  try {
    result = enter(scope, task);
    return result instanceof Promise ? (result.finally(() => (scope.ended = true)) as T) : result;
  } finally {
    scope.ended = !(result instanceof Promise);
  }
}

export function currentSession(): object {
  if (!enabled) throw notAmbient();
  const scope = scopes.getStore();
  if (!scope) throw new WaypointError("NOSESSION", "there is no session here; use client.using(session), or call this inside session.run()");
  if (scope.ended) throw new WaypointError("NOSESSION", "the request or session.run() that started this code has ended; use request.cache or client.using(session)");
  return scope.session;
}
