import { WaypointError } from "./errors.js";
import type { Field } from "./fields.js";
import type { Home } from "./outlet.js";
import type { Argument } from "./resp.js";
import { currentSession, runIn } from "./scope.js";
import { BROKEN, COPY_MARK, EVERYWHERE, hasTooManyMarks, isMark, isRegionMark, joined, MAX_MARKS, NEW, SEPARATOR } from "./token.js";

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
  /** The marks that are yet to be resolved, each with the number of its last arrival. */
  readonly #marks = new Map<string, number>();
  #arrivals = 0;
  #streams: { marks: string[]; isOpen: () => boolean }[] = [];
  /** The clients that it has used, the latest first. @internal */
  homes: readonly Home[] = [];
  /** Whether a call in the task has failed with LOST or BADTOKEN, here or in a service that it called. @internal */
  broken = false;
  /** Whether a browser is to keep its tokens, each of which then takes a cookie. @internal */
  inCookies = false;
  /** Its writes that await an answer. A caller may have stopped waiting for any, and `pass` puts later writes after it. @internal */
  readonly writing = new Set<{ keys: readonly Argument[]; pass(): void }>();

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
    return currentSession();
  }

  /** Calls `task`. Until that returns, or its promise settles, clients with the option `ambient` use this session in it. */
  run<T>(task: () => T): T {
    return runIn(this, task);
  }

  /** The token, as URL-safe text with no time limit. */
  export(): string {
    this.passWrites();
    return joined(this.tokens(), this.marks().keys());
  }

  /** The token for a response. @internal */
  exportToCaller(marks: Iterable<string> = this.marks().keys()): string {
    this.passWrites();
    return joined(this.tokens(), marks) + (this.broken ? `.${BROKEN}` : "");
  }

  /** Moves the session's time past the writes under way: all of them, or those of these keys. @internal */
  passWrites(keys?: readonly Argument[]): void {
    for (const write of this.writing) if (!keys || keys.some((key) => write.keys.includes(key))) write.pass();
  }

  /** An independent copy. */
  fork(): Session {
    return Session.import(this.export());
  }

  /** Adds the causal past of a token. Only its characters are checked here; a server checks the rest. */
  merge(token: string | null | undefined): this {
    if (token == null) throw new WaypointError("NOTOKEN", `the ${HEADER} header is missing`);
    const parts = token.split(SEPARATOR);
    if (!parts.every((part) => /^[\w-]+$/.test(part))) {
      throw new WaypointError("BADTOKEN", "the token is empty or damaged");
    }
    if (hasTooManyMarks(parts)) throw new WaypointError("BADTOKEN", `the token has over ${MAX_MARKS} marks`);
    for (const part of parts) {
      if (isMark(part)) this.#marks.set(part, ++this.#arrivals);
      else if (part !== NEW && part !== BROKEN) this.#tokens.add(part);
    }
    this.broken ||= parts.includes(BROKEN);
    return this;
  }

  /**
   * `merge` for where nobody could catch an error. A damaged token is kept as one that servers refuse,
   * so that the session's next call fails instead of missing writes. @internal
   */
  relay(token: string): void {
    try {
      this.merge(token);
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
   * so the header's marks keep arriving until it has ended. A proxy that sent a bare copy of a header pins nothing. @internal
   */
  follow(header: string, isOpen: () => boolean): void {
    const marks = header.endsWith(COPY_MARK) ? [EVERYWHERE] : header.split(SEPARATOR).filter(isRegionMark);
    if (marks.length > 0) this.#streams.push({ marks, isOpen });
  }

  /** @internal */
  marks(): ReadonlyMap<string, number> {
    for (const { marks } of this.#streams) for (const mark of marks) this.#marks.set(mark, ++this.#arrivals);
    this.#streams = this.#streams.filter(({ isOpen }) => isOpen());
    return new Map(this.#marks);
  }

  /** Drops the marks that a WP.SYNC was sent with. One that has come again since may stand for later writes. @internal */
  resolved(sent: ReadonlyMap<string, number>): void {
    for (const [mark, arrival] of sent) if (this.#marks.get(mark) === arrival) this.#marks.delete(mark);
  }

  /** Replaces the tokens that a command was sent with by that of its reply. @internal */
  advance(sent: readonly string[], reply: string): void {
    const parts = reply.split(".");
    this.merge(reply);
    for (const token of sent) if (!parts.includes(token)) this.#tokens.delete(token);
  }
}
