import type { Argument, Reply } from "./resp.js";
import type { Server } from "./server.js";

const WRITES = new Set(["WP.SET", "WP.DEL", "WP.ATOMIC", "WP.DO", "WP.FILL"]);
/** For how long after home refused. */
const READS_FOLLOW_MS = 1000;
const WRITES_FOLLOW_MS = 10_000;
const REMEMBERED = 16_384;
/** A longer word is a value, and no token. */
const MAX_TOKEN_LENGTH = 16 << 10;

export interface Detour {
  server: Server;
  since: number;
}

/**
 * Remembers the sessions that only another region could serve, so that their next calls go there too.
 *
 * A region takes a write whose token it cannot cover. Across a cut, that would leave the session with a past that no
 * one region has, and every read would be refused until the cut heals. So writes keep to a detour for longer than
 * reads, which only save a refusal by it, and end it once home can answer them.
 */
export class Detours {
  /** A session is known by the token of its last reply. */
  readonly #byToken = new Map<string, Detour>();
  #until = 0;

  of(name: string, args: readonly Argument[]): Detour | undefined {
    const now = performance.now();
    if (now >= this.#until) return undefined;
    const lifeMs = WRITES.has(name) ? WRITES_FOLLOW_MS : READS_FOLLOW_MS;
    return args
      .flatMap((word) => (typeof word === "string" && word.length <= MAX_TOKEN_LENGTH ? word.split(".") : []))
      .map((part) => this.#byToken.get(part))
      .find((detour) => detour && now < detour.since + lifeMs);
  }

  note(reply: Reply, server: Server, followed: Detour | undefined): void {
    const [token, now] = [Array.isArray(reply) ? reply[0] : reply, performance.now()];
    if (!Buffer.isBuffer(token)) return;
    if (now >= this.#until || this.#byToken.size >= REMEMBERED) this.#byToken.clear();
    this.#until = now + WRITES_FOLLOW_MS;
    this.#byToken.set(String(token).split(".")[0]!, { server, since: followed?.since ?? now });
  }
}
