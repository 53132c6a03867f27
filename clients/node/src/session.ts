import { WaypointError } from "./errors.js";
import type { Field } from "./fields.js";
import type { Home } from "./home.js";
import { currentSession, runIn } from "./scope.js";
import { BROKEN, COPY_MARK, EVERYWHERE, hasTooManyMarks, isMark, isRegionMark, joined, MAX_MARKS, mayBeUndated, NEW, SEPARATOR } from "./token.js";
import { Unanswered } from "./unanswered.js";

/** The name of the token in HTTP headers, baggage and queue messages. */
export const HEADER = "waypoint-token";

/** No server or service takes this token. */
const DAMAGED = "damaged";

/** A message's headers, as an object or as pairs. A value is a string, a Buffer or a list of them. */
export type MessageHeaders = Readonly<Record<string, unknown>> | Iterable<readonly [string, unknown]>;

/** @internal */
export const fieldsOf = (headers: MessageHeaders): Field[] => (Symbol.iterator in headers ? [...(headers as Iterable<Field>)] : Object.entries(headers));

/** Every copy of a header, however its name is spelled. @internal */
export const copiesOf = (header: string, fields: Field[]): string[] =>
  fields.filter(([name, value]) => name.toLowerCase() === header && value != null).flatMap(([, value]) => value).map(String);

/**
 * The causal past of one task, such as a booking. Parallel calls may share it.
 *
 * Tokens are opaque here. The session keeps one for each branch that no later
 * reply covers, and a server merges them at the next call. It may be used with
 * up to four clusters, by clients with `severalClusters`.
 */
export class Session {
  readonly #tokens = new Set<string>();
  /** The marks that are yet to be resolved, each with the number of its last arrival from each peer, and from elsewhere. */
  readonly #marks = new Map<string, Map<object | undefined, number>>();
  #arrivals = 0;
  /** The peer whose header last had each mark. */
  #namers: Map<string, object> | undefined;
  #streams: { marks: string[]; bypasses: string[]; isOpen: () => boolean; peer?: object }[] = [];
  /** How many marks for every cluster have arrived. What a sync leaves of one is no new arrival. @internal */
  marksForAll = 0;
  /** How often it has fallen back to the database. Its token shows only the first time for each key. @internal */
  bypasses = 0;
  /** How often a fallback with no time has arrived, its own or another service's. Each may have the text of the last. @internal */
  undatedArrivals = 0;
  /** The clients that it has used, the latest first. @internal */
  homes: readonly Home[] = [];
  /** Whether a call in the task has failed with LOST or BADTOKEN, here or in a service that it called. @internal */
  broken = false;
  /** Whether a browser is to keep its tokens, each of which then takes a cookie. @internal */
  inCookies = false;
  /** @internal */
  readonly unanswered = new Unanswered(this);

  /** Continues the task that exported the token. A missing token is an error, never a new session. */
  static import(token: string | null | undefined): Session {
    return new Session().merge(token);
  }

  /** Continues the task that sent a message. Every copy of the header counts, however its name is spelled. */
  static fromHeaders(headers: MessageHeaders): Session {
    const copies = copiesOf(HEADER, fieldsOf(headers));
    return Session.import(copies.length > 0 ? copies.join(".") : undefined);
  }

  /** The session of the enclosing request or `run`. It needs a client with the option `ambient`. */
  static current(): Session {
    return currentSession() as Session;
  }

  /** Calls `task`. Until that returns, or its promise settles, clients with the option `ambient` use this session in it. */
  run<T>(task: () => T): T {
    return runIn(this, task);
  }

  /** The token, as URL-safe text with no time limit. */
  export(): string {
    this.unanswered.passAll();
    const marks = this.marks();
    return joined(this.tokens(), marks.keys());
  }

  /** The token for a response. @internal */
  exportToCaller(marks: Iterable<string> = this.marks().keys()): string {
    this.unanswered.passAll();
    return joined(this.tokens(), marks) + (this.broken ? `.${BROKEN}` : "");
  }

  /** An independent copy. */
  fork(): Session {
    return Session.import(this.export());
  }

  /** Adds the causal past of a token. Only its characters are checked here; a server checks the rest. */
  merge(token: string | null | undefined): this {
    return this.#merge(token);
  }

  #merge(token: string | null | undefined, peers?: ReadonlyMap<string, object>): this {
    if (token == null) throw new WaypointError("NOTOKEN", `the ${HEADER} header is missing`);
    const parts = token.split(SEPARATOR);
    if (!parts.every((part) => /^[\w-]+$/.test(part))) {
      throw new WaypointError("BADTOKEN", "the token is empty or damaged");
    }
    if (hasTooManyMarks(parts)) throw new WaypointError("BADTOKEN", `the token has over ${MAX_MARKS} marks`);
    for (const part of parts) {
      if (isMark(part)) this.#arrive(part, peers?.get(part));
      else if (part !== NEW && part !== BROKEN) this.#tokens.add(part);
    }
    this.broken ||= parts.includes(BROKEN);
    if (parts.some(mayBeUndated)) this.undatedArrivals++;
    return this;
  }

  #arrive(mark: string, peer?: object): void {
    this.#marks.set(mark, (this.#marks.get(mark) ?? new Map()).set(peer, ++this.#arrivals));
    if (!isRegionMark(mark)) this.marksForAll++;
  }

  /**
   * `merge` for where nobody could catch an error. A damaged token is kept as one that servers refuse,
   * so that the session's next call fails instead of missing writes. A proxy relays its callee's own header, so a
   * mark that a peer has named counts as that one's. @internal
   */
  relay(token: string): void {
    try {
      this.#merge(token, this.#namers);
    } catch {
      this.#tokens.add(DAMAGED);
    }
  }

  /** Whether `relay` has had a damaged token. @internal */
  get damaged(): boolean {
    return this.#tokens.has(DAMAGED);
  }

  /** @internal */
  tokens(): string[] {
    return [...this.#tokens];
  }

  /**
   * Takes note of a stream that is being received with this header. Its sender may use the cache before any of its bytes,
   * so the header's marks keep arriving until it has ended. So does a fallback that has no time, which stands for the later
   * ones of its keys too. A proxy that sent a bare copy of a header pins nothing. @internal
   *
   * @param peer Names the sender, if the session streams to it too.
   */
  follow(header: string, isOpen: () => boolean, peer?: object): void {
    const marks = header.endsWith(COPY_MARK) ? [EVERYWHERE] : header.split(SEPARATOR).filter(isRegionMark);
    if (marks.length > 0) this.#streams.push({ marks, bypasses: header.split(SEPARATOR).filter(mayBeUndated), isOpen, peer });
    if (peer) for (const mark of marks.filter(isRegionMark)) (this.#namers ??= new Map()).set(mark, peer);
  }

  /** Each with the number of its last arrival, leaving out those from one peer. It may add to `tokens`, so call it first. @internal */
  marks(except?: object): ReadonlyMap<string, number> {
    for (const { marks, bypasses, peer } of this.#streams) {
      for (const mark of marks) this.#arrive(mark, peer);
      for (const part of bypasses) this.merge(part);
    }
    this.#streams = this.#streams.filter(({ isOpen }) => isOpen());
    const last = new Map<string, number>();
    for (const [mark, arrivals] of this.#marks) {
      for (const [peer, arrival] of arrivals) if (!except || peer !== except) last.set(mark, Math.max(arrival, last.get(mark) ?? 0));
    }
    return last;
  }

  /** Drops the marks that a WP.SYNC was sent with. One that has come again since may stand for later writes. @internal */
  resolved(sent: ReadonlyMap<string, number>): void {
    for (const [mark, arrival] of sent) if (Math.max(...(this.#marks.get(mark)?.values() ?? [])) === arrival) this.#marks.delete(mark);
  }

  /** `advance` for the reply to a WP.SYNC, whose marks are what is left for other clusters. @internal */
  synced(sent: readonly string[], reply: string): void {
    const { marksForAll } = this;
    this.advance(sent, reply);
    this.marksForAll = marksForAll;
  }

  /** Replaces the tokens that a command was sent with by that of its reply. @internal */
  advance(sent: readonly string[], reply: string): void {
    const parts = reply.split(".");
    this.merge(reply);
    for (const token of sent) if (!parts.includes(token)) this.#tokens.delete(token);
  }
}
