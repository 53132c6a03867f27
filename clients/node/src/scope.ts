// Which session is current.
//
// A socket keeps the async context in which it was opened. So a pool that connected during one request calls every later
// request back in that one's session. That session is withheld from all that the socket's events start, once another
// request has written to the socket. A pool with a queue may write for others in the opener's context, so a socket that
// has carried a second exchange is withheld too, once the opener's request is over. Until then its callbacks cannot be
// told from the opener's own, but one that goes on to begin another request's response gives itself away, and that fails.
// The same goes for the channel to a child process or a worker thread.
import { AsyncLocalStorage, createHook, executionAsyncResource } from "node:async_hooks";
import { ChildProcess } from "node:child_process";
import { Socket } from "node:net";
import { MessagePort } from "node:worker_threads";
import { WaypointError } from "./errors.js";
import type { Session } from "./session.js";

/** One call of `run`, so that a callback can enter a session again on purpose. */
interface Scope {
  session: Session;
}

/** A socket, a thread's port, or all the pipes of a child process. */
interface Line {
  opener: Scope;
  /** Whether a request other than the opener's has written to it. */
  lent?: boolean;
  /** Whether it has had a write that may have been for somebody else. */
  reused?: boolean;
  /** Whether it has had an event. */
  heard?: boolean;
  /** How many requests had begun when its callbacks last used the opener's session. */
  usedAt?: number;
}

const SOCKETS = new Set(["TCPWRAP", "TLSWRAP", "PIPEWRAP", "MESSAGEPORT"]);
const line = Symbol("line");
const child = Symbol("child");
const withheld = Symbol("withheld");
const source = Symbol("source");

interface Resource {
  [line]?: Line;
  /** The last one that was started in this resource's callbacks. */
  [child]?: Line;
  [withheld]?: Scope;
  /** The reused line whose event led to this. */
  [source]?: Line;
}

const scopes = new AsyncLocalStorage<Scope>();
/** Requests' sessions, numbered as they began. */
const ofRequests = new WeakMap<Session, number>();
let requests = 0;
const answered = new WeakSet<Session>();
/** How many requests had begun when each session was last used. */
const used = new WeakMap<Session, number>();

const here = (): Resource => executionAsyncResource();

function withheldHere(): Scope | undefined {
  const from = here()[line];
  return from && (from.lent || (from.reused && answered.has(from.opener.session))) ? from.opener : here()[withheld];
}

function sourceHere(): Line | undefined {
  const from = here()[line]?.reused ? here()[line] : here()[source];
  return from?.opener === scopes.getStore() ? from : undefined;
}

const descent = createHook({
  before() {
    const from = here()[line];
    if (from) from.heard = true;
  },
  init(_id, type, _trigger, resource: Resource) {
    resource[withheld] = withheldHere();
    const opener = scopes.getStore();
    if (!opener) return;
    resource[source] = sourceHere();
    if (type === "PROCESSWRAP") here()[child] = { opener };
    if (SOCKETS.has(type)) resource[line] = type === "PIPEWRAP" && here()[child]?.opener === opener ? here()[child] : { opener };
  },
});

function noteWrite(to: Line | undefined, hasAnswered = to?.heard): void {
  if (!to) return;
  const writer = ambientSession();
  const foreign = writer !== to.opener.session;
  to.lent ||= foreign && isOfRequest(writer);
  to.reused ||= foreign || hasAnswered || here()[line] === to;
}

/** Has each call of the method call `note` first. Node has no hook for a write that is done at once. */
function watch<T extends object>(holder: T, name: keyof T, note: (self: T) => void): void {
  const method = holder[name] as (...args: unknown[]) => unknown;
  holder[name] = function (this: T, ...args: unknown[]) {
    note(this);
    return method.apply(this, args);
  } as T[keyof T];
}

let watching = false;

/** Middleware calls this before its first request. */
export function watchLines(): void {
  if (watching) return;
  watching = true;
  descent.enable();
  watch(Socket.prototype, "write", (socket) => noteWrite((socket as { _handle?: Resource | null })._handle?.[line], socket.bytesRead > 0));
  watch(MessagePort.prototype, "postMessage", (port) => noteWrite((port as Resource)[line]));
  // `send` writes to no Socket. Each child gets its own as it is spawned.
  const children = ChildProcess.prototype as unknown as { spawn(this: Partial<ChildProcess>, options: unknown): unknown };
  const spawn = children.spawn;
  children.spawn = function (options) {
    const [result, pipes] = [spawn.call(this, options), here()[child]];
    if (this.send && pipes?.opener === scopes.getStore()) watch(this, "send", () => noteWrite(pipes));
    return result;
  };
}

/** Takes note that the session is a request's. */
export const noteRequest = (session: Session): void => void ofRequests.set(session, ++requests);

const isOfRequest = (session: Session | undefined): session is Session => session !== undefined && ofRequests.has(session);

/** Takes note that the session's request is over. */
export const noteAnswered = (session: Session): void => void answered.add(session);

/** Whether anything in this process has used the session as the current one. */
export const wasUsed = (session: Session): boolean => used.has(session);

/** Comes as a request is answered. Returns the other session in which this code may have used the cache for it. */
export function lenderTo(session: Session): Session | undefined {
  const from = sourceHere();
  if (!from || from.opener.session === session) return undefined;
  from.lent = true;
  return (from.usedAt ?? 0) >= ofRequests.get(session)! ? from.opener.session : undefined;
}

/** The request's session in which this code answers another's, unless it is withheld here and has been idle since that began. */
export function answererOf(session: Session): Session | undefined {
  const scope = scopes.getStore();
  if (!isOfRequest(scope?.session)) return undefined;
  return scope === withheldHere() && (used.get(scope.session) ?? 0) < ofRequests.get(session)! ? undefined : scope.session;
}

export const runIn = <T>(session: Session, task: () => T): T => scopes.run({ session }, task);

/** The session of the async context, even if that is withheld. */
const ambientSession = (): Session | undefined => scopes.getStore()?.session;

export function currentSession(): Session {
  const scope = scopes.getStore();
  if (!scope) throw new WaypointError("NOSESSION", "there is no session here; call this inside session.run()");
  if (scope === withheldHere()) {
    throw new WaypointError("NOSESSION", "this callback comes from a connection that requests may share; use a promise, or AsyncResource.bind(callback)");
  }
  const from = sourceHere();
  if (from) from.usedAt = requests;
  used.set(scope.session, requests);
  return scope.session;
}
