import { createHash } from "node:crypto";
import type { Session } from "./session.js";

// A session that was given a row which the cache did not take must not then be given an older one from the cache.
// So its token gains a part, "db-" and 16 hex digits, with a bit for each such key. A server takes that into the token,
// which then begins with "d" too, and answers WP.LOAD of those keys with a miss until it has a newer row.

export function mark(session: Session, key: string): void {
  const parts = session.tokens().filter((token) => /^db-[\da-f]{16}$/.test(token));
  const bit = 1n << BigInt(createHash("sha256").update(key).digest().readUInt8(0) % 64);
  const keys = parts.reduce((all, part) => all | BigInt(`0x${part.slice(3)}`), bit);
  session.advance(parts, `db-${keys.toString(16).padStart(16, "0")}`);
}

export const isMarked = (session: Session): boolean => session.tokens().some((token) => token.startsWith("d"));
