// Which session is current.
//
// A socket keeps the async context in which it was opened. So a pool that connected during one request calls every later
// request back in that one's session. That session is withheld from all that the socket's events start, once another
// request has written to the socket. A pool with a queue may write for others in the opener's context, so a socket that
// has carried a second exchange is withheld too, once the opener's request is over.
import { AsyncLocalStorage, createHook, executionAsyncResource } from "node:async_hooks";
import { Socket } from "node:net";
import { WaypointError } from "./errors.js";
import type { Session } from "./session.js";

/** One call of `run`, so that a callback can enter a session again on purpose. */
interface Scope {
  session: Session;
}

/** A socket, or all the pipes of a child process. */
interface Line {
  opener: Scope;
  /** Whether a request other than the opener's has written to it. */
  lent?: boolean;
  /** Whether it has had a write that may have been for somebody else. */
  reused?: boolean;
}

const SOCKETS = new Set(["TCPWRAP", "TLSWRAP", "PIPEWRAP"]);
const line = Symbol("line");
const child = Symbol("child");
const withheld = Symbol("withheld");

interface Resource {
  [line]?: Line;
  /** The last one that was started in this resource's callbacks. */
  [child]?: Line;
  [withheld]?: Scope;
}

const scopes = new AsyncLocalStorage<Scope>();
const ofRequests = new WeakSet<Session>();
const answered = new WeakSet<Session>();

const here = (): Resource => executionAsyncResource();

function withheldHere(): Scope | undefined {
  const from = here()[line];
  return from && (from.lent || (from.reused && answered.has(from.opener.session))) ? from.opener : here()[withheld];
}

const descent = createHook({
  init(_id, type, _trigger, resource: Resource) {
    resource[withheld] = withheldHere();
    const opener = scopes.getStore();
    if (!opener) return;
    if (type === "PROCESSWRAP") here()[child] = { opener };
    if (SOCKETS.has(type)) resource[line] = type === "PIPEWRAP" && here()[child]?.opener === opener ? here()[child] : { opener };
  },
});

function noteWrite(socket: Socket & { _handle?: Resource | null }): void {
  const [to, writer] = [socket._handle?.[line], ambientSession()];
  if (!to) return;
  const foreign = writer !== to.opener.session;
  to.lent ||= foreign && isOfRequest(writer);
  to.reused ||= foreign || socket.bytesRead > 0 || here()[line] === to;
}

let watching = false;

/** Middleware calls this before its first request. */
export function watchSockets(): void {
  if (watching) return;
  watching = true;
  descent.enable();
  // Node has no hook for a write that is done at once.
  const write = Socket.prototype.write as (...args: unknown[]) => boolean;
  Socket.prototype.write = function (this: Socket, ...args: unknown[]) {
    noteWrite(this);
    return write.apply(this, args);
  };
}

/** Takes note that the session is a request's. */
export const noteRequest = (session: Session): void => void ofRequests.add(session);

export const isOfRequest = (session: Session | undefined): session is Session => session !== undefined && ofRequests.has(session);

/** Takes note that the session's request is over. */
export const noteAnswered = (session: Session): void => void answered.add(session);

export const runIn = <T>(session: Session, task: () => T): T => scopes.run({ session }, task);

/** The session of the async context, even if that is withheld. */
export const ambientSession = (): Session | undefined => scopes.getStore()?.session;

export function currentSession(): Session {
  const scope = scopes.getStore();
  if (!scope) throw new WaypointError("NOSESSION", "there is no session here; call this inside session.run()");
  if (scope === withheldHere()) {
    throw new WaypointError("NOSESSION", "this callback comes from a connection that requests may share; use a promise, or AsyncResource.bind(callback)");
  }
  return scope.session;
}
