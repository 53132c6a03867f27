// A browser carries the token in cookies. It keeps the last one that it gets of a name, so a slow response could
// replace a later token. A request that may write, or that asks for a page, therefore gets a cookie with a name of its
// own, in place of those that it brought. Other reads share one name: a page may send hundreds at once, and proxies
// limit the size of headers.
import { randomBytes } from "node:crypto";
import type { IncomingMessage } from "node:http";
import { HEADER, type Session } from "./session.js";
import { isWhole } from "./token.js";

const NAME = new RegExp(`^${HEADER}(-[0-9a-f]{12})?$`);
const MAX_CHARS = 2048;
/** Far longer than replication takes, and the longest that a token which cannot be served holds a user up. */
const SECONDS = 60;

/** The caller of a request that came without a token. A damaged cookie counts for nothing. */
export class Browser {
  readonly #names: string[] = [];
  readonly #sharesName: boolean;
  readonly #arrivedWith: string;

  constructor(private readonly session: Session, { method = "GET", headers }: IncomingMessage) {
    this.#sharesName = ["GET", "HEAD", "OPTIONS"].includes(method) && !headers.accept?.includes("text/html");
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
    if (this.#sharesName) return [setCookie(HEADER, token, SECONDS)];
    const own = setCookie(`${HEADER}-${randomBytes(6).toString("hex")}`, token, SECONDS);
    return [own, ...this.#names.filter((name) => name !== HEADER).map(removeCookie)];
  }
}

function setCookie(name: string, token: string, seconds: number): string {
  return `${name}=${token}; Path=/; Max-Age=${seconds}; HttpOnly; SameSite=Lax`;
}

function removeCookie(name: string): string {
  return setCookie(name, "", 0);
}
