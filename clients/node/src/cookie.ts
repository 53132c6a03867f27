// A browser carries the token in cookies. It keeps the last one that it gets of a name, so a slow response could
// replace a later token. Requests that only read therefore share one name, and any other takes a numbered one that is free.
import { randomInt } from "node:crypto";
import type { IncomingMessage } from "node:http";
import { HEADER, type Session } from "./session.js";
import { isWhole } from "./token.js";

const NUMBERED = Array.from({ length: 8 }, (_, slot) => `${HEADER}-${slot}`);
const MAX_CHARS = 2048;
/** Far longer than replication takes, and the longest that a token which cannot be served holds a user up. */
const SECONDS = 60;

/** The caller of a request that came without a token. A damaged cookie counts for nothing. */
export class Browser {
  readonly #names: string[] = [];
  readonly #reads: boolean;
  readonly #arrivedWith: string;

  constructor(private readonly session: Session, { method = "GET", headers }: IncomingMessage) {
    this.#reads = ["GET", "HEAD", "OPTIONS"].includes(method);
    for (const cookie of headers.cookie?.split(";") ?? []) {
      const [name = "", token = ""] = cookie.trim().split("=");
      if ((name !== HEADER && !NUMBERED.includes(name)) || this.#names.includes(name)) continue;
      this.#names.push(name);
      if (token.length <= MAX_CHARS && isWhole(token)) session.merge(token);
    }
    this.#arrivedWith = session.export();
  }

  /** The values of Set-Cookie that give it the session's token, or take a broken one away. */
  cookies(cacheControl: string): string[] {
    if (this.session.broken) return this.#names.map((name) => setCookie(name, ""));
    const token = this.session.export();
    if (token === this.#arrivedWith || token.length > MAX_CHARS || /public|s-maxage/i.test(cacheControl)) return [];
    if (this.#reads) return [setCookie(HEADER, token)];
    const free = NUMBERED.filter((name) => !this.#names.includes(name));
    const choices = free.length > 0 ? free : NUMBERED;
    const own = choices[randomInt(choices.length)]!;
    return [setCookie(own, token), ...this.#names.filter((name) => name !== own && name !== HEADER).map((name) => setCookie(name, ""))];
  }
}

function setCookie(name: string, token: string): string {
  return `${name}=${token}; Path=/; Max-Age=${token ? SECONDS : 0}; HttpOnly; SameSite=Lax`;
}
