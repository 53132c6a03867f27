import type { Argument, Reply } from "./resp.js";
import type { Server } from "./server.js";

const WRITES = new Set(["WP.SET", "WP.DEL", "WP.ATOMIC", "WP.FILL"]);
/** So that a session that only writes comes home too. */
const LIFE_MS = 10_000;
const REMEMBERED = 16_384;
/** A longer word is a value, and no token. */
const MAX_TOKEN_LENGTH = 16 << 10;

export interface Detour {
  server: Server;
  until: number;
}

/**
 * Remembers the sessions that only another region could serve, so that their writes go there too.
 *
 * A region takes a write whose token it cannot cover. Across a cut, that would leave the session with a past that no
 * one region has, and every read would be refused until the cut heals. Reads still start at home, and so end the detour.
 */
export class Detours {
  /** A session is known by the token of its last reply. */
  readonly #byToken = new Map<string, Detour>();
  #until = 0;

  of(name: string, args: readonly Argument[]): Detour | undefined {
    const now = performance.now();
    if (now >= this.#until || !WRITES.has(name)) return undefined;
    return args
      .flatMap((word) => (typeof word === "string" && word.length <= MAX_TOKEN_LENGTH ? word.split(".") : []))
      .map((part) => this.#byToken.get(part))
      .find((detour) => detour && now < detour.until);
  }

  note(reply: Reply, server: Server, followed: Detour | undefined): void {
    const [token, now] = [Array.isArray(reply) ? reply[0] : reply, performance.now()];
    if (!Buffer.isBuffer(token)) return;
    if (now >= this.#until || this.#byToken.size >= REMEMBERED) this.#byToken.clear();
    this.#until = now + LIFE_MS;
    this.#byToken.set(String(token).split(".")[0]!, { server, until: followed?.until ?? this.#until });
  }
}
