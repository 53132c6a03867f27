import { createHash } from "node:crypto";
import { hasCode } from "./errors.js";
import { GROUP_PREFIX } from "./group.js";
import type { Session } from "./session.js";
import { isBypass } from "./token.js";

// A session that has the database's word on a key, which the cache lacks, must not then get an older row from the cache.
// That word may be a row that the cache did not take, or an absence that it did not. So the token gains a part, "db-" and
// 16 hex digits, with a bit for each such key. A server takes that into the token, and answers read-through calls for
// those keys with a miss until it has a newer row.

/** An outage makes a fallback of every read. */
const WARN_EVERY_MS = 10_000;

/** Counts the rows that callers were given and that the cache did not take. */
export class Fallbacks {
  count = 0;
  #warnAt = -Infinity;

  /** Tells the operator, and the session. */
  note(session: Session, key: string, cause: unknown): void {
    if (key.startsWith(GROUP_PREFIX)) return;
    mark(session, key);
    this.count++;
    if (performance.now() < this.#warnAt) return;
    this.#warnAt = performance.now() + WARN_EVERY_MS;
    const told = hasCode(cause, "NOPERM") ? cause.code : cause; // that text quotes the key
    process.emitWarning(`rows are coming from the database without being cached (${this.count} so far): ${told}`, "WaypointWarning");
  }
}

/** The bits of those parts that no server has yet taken in. */
export const bypassedKeys = (tokens: readonly string[]): bigint => tokens.filter(isBypass).reduce((all, part) => all | BigInt(`0x${part.slice(3)}`), 0n);

export function mark(session: Session, key: string): void {
  if (key.startsWith(GROUP_PREFIX)) return;
  session.bypasses++;
  const parts = session.tokens().filter(isBypass);
  const keys = bypassedKeys(parts) | (1n << BigInt(createHash("sha256").update(key).digest().readUInt8(0) % 64));
  session.advance(parts, `db-${keys.toString(16).padStart(16, "0")}`);
}

export const isMarked = (session: Session): boolean => session.tokens().some((token) => token.startsWith("d"));
