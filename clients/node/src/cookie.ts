// A browser carries the token in cookies. It keeps the last one that it gets of a name, so a slow response could
// replace a later token. A request that may write therefore also sets a cookie with a name of its own.
import { randomBytes } from "node:crypto";
import type { IncomingMessage } from "node:http";
import { HEADER, type Session } from "./session.js";
import { isWhole } from "./token.js";

const NAME = new RegExp(`^${HEADER}(-[0-9a-f]{12})?$`);
const MAX_CHARS = 2048;
/** Far longer than replication takes, and the longest that a token which cannot be served holds a user up. */
const SECONDS = 60;
/** Still outlasts replication. It is short since a burst of requests leaves a cookie each, and proxies limit the size of headers. */
const OWN_SECONDS = 5;

/** The caller of a request that came without a token. A damaged cookie counts for nothing. */
export class Browser {
  readonly #names: string[] = [];
  readonly #reads: boolean;
  readonly #arrivedWith: string;

  constructor(private readonly session: Session, { method = "GET", headers }: IncomingMessage) {
    this.#reads = ["GET", "HEAD", "OPTIONS"].includes(method);
    for (const cookie of headers.cookie?.split(";") ?? []) {
      const [name = "", token = ""] = cookie.trim().split("=");
      if (!NAME.test(name) || this.#names.includes(name)) continue;
      this.#names.push(name);
      if (token.length <= MAX_CHARS && isWhole(token)) session.merge(token);
    }
    this.#arrivedWith = session.export();
  }

  /** The values of Set-Cookie that give it the session's token, or take a broken one away. */
  cookies(cacheControl: string): string[] {
    if (this.session.broken) return this.#names.map(removeCookie);
    const token = this.session.export();
    if (token === this.#arrivedWith || token.length > MAX_CHARS || /public|s-maxage/i.test(cacheControl)) return [];
    const shared = setCookie(HEADER, token, SECONDS);
    if (this.#reads) return [shared];
    const own = setCookie(`${HEADER}-${randomBytes(6).toString("hex")}`, token, OWN_SECONDS);
    return [shared, own, ...this.#names.filter((name) => name !== HEADER).map(removeCookie)];
  }
}

function setCookie(name: string, token: string, seconds: number): string {
  return `${name}=${token}; Path=/; Max-Age=${seconds}; HttpOnly; SameSite=Lax`;
}

function removeCookie(name: string): string {
  return setCookie(name, "", 0);
}
