// A browser keeps the last cookie that it gets of a name, in whatever order responses arrive. So a token is carried in
// a cookie's name, where no other can replace it. A response removes only cookies that came with its request, and sets
// the token that covers them. journal/cookies.md shows that fewer names would lose tokens.
import { randomInt } from "node:crypto";
import type { IncomingMessage, OutgoingHttpHeaders } from "node:http";
import { WaypointError } from "./errors.js";
import type { Session } from "./session.js";
import { isWhole } from "./token.js";

const PREFIX = "wp.";
const CROSS_SITE = "; SameSite=None; Secure";
const NAME = /^\s*wp\.([\w-]+)=/;
/** Far longer than replication takes, and the longest that cookies which cannot be served hold a user up. */
const SECONDS = 60;
/** Keeps a response's header within the 4 KB that proxies allow. */
const MAX_REMOVALS = 20;
/** So does leaving out the token's own header, which a browser does not need, while it joins many cookies. */
export const MAX_HEADER_CHARS = 1024;
/**
 * Once a site has over 180 cookies, browsers keep 150, though not all need come with each request. They drop others
 * before the latest 30 of low priority.
 */
const [FULL_JAR, SAFE_TOKENS] = [140, 30];

/** The caller of a request that came without a token. A damaged cookie counts for nothing. */
export class Browser {
  readonly #brought: string[];

  /** Merges the tokens in a request's cookies. It throws BADTOKEN if some may be missing. */
  constructor(private readonly session: Session, private readonly request: IncomingMessage) {
    const cookies = (request.headers.cookie ?? "").split(";");
    this.#brought = cookies.flatMap((cookie) => NAME.exec(cookie)?.[1] ?? []).filter(isWhole);
    if (cookies.length >= FULL_JAR && this.#brought.length >= SAFE_TOKENS) {
      throw new WaypointError("BADTOKEN", "too many requests overlapped, so the browser may have dropped cookies with their tokens; try again in a minute");
    }
    for (const token of this.#brought) session.merge(token);
    session.inCookies = true;
  }

  /**
   * Whether a CDN may give the response to others without asking again, so that it must have no token in a cookie.
   * File servers say "public, max-age=0" by themselves, whatever the request did. A header for CDNs alone, such as
   * CDN-Cache-Control, may overrule that.
   */
  isShared(response: OutgoingHttpHeaders): boolean {
    const control = String(response["cache-control"]);
    if (!["GET", "HEAD"].includes(this.request.method ?? "") || !/public|s-maxage/i.test(control)) return false;
    const forCdns = Object.keys(response).filter((name) => /(-cache|surrogate|edge)-control$/.test(name)).map((name) => String(response[name]));
    return isKept(control, !/max-?age="?0+\b/i.test(control)) || forCdns.some((own) => isKept(own, /max-age="?0*[1-9]/i.test(own)));
  }

  /** The values of Set-Cookie that give it the session's tokens in place of those that it brought, or take a broken session's away. */
  cookies(response: OutgoingHttpHeaders): string[] {
    if (!this.session.broken && this.isShared(response)) return [];
    const current = this.session.broken ? [] : this.session.tokens();
    const replaced = without(this.#brought, current);
    const given = replaced.length > 0 ? current : without(current, this.#brought);
    // Overlapping responses pick different ones, and so remove more between them.
    while (replaced.length > MAX_REMOVALS) replaced.splice(randomInt(replaced.length), 1);
    // Only a Secure cookie can come back with a POST from another site, such as a bank's. Browsers send Sec-Fetch-Site
    // just to HTTPS and localhost, and one that refuses Secure there keeps the Lax cookie.
    const site = this.request.headers["sec-fetch-site"];
    const kinds = site ? ["; SameSite=Lax", CROSS_SITE] : ["; SameSite=Lax"];
    return [
      ...given.flatMap((token) => kinds.map((kind) => `${PREFIX}${token}=1; Path=/; Max-Age=${SECONDS}; HttpOnly; Priority=Low${kind}`)),
      ...replaced.map((token) => `${PREFIX}${token}=; Path=/; Max-Age=0${site === "cross-site" ? CROSS_SITE : ""}`),
    ];
  }
}

function isKept(control: string, lives: boolean): boolean {
  const sharedLife = /s-maxage="?0*[1-9]|stale-(while-revalidate|if-error)(="?0*[1-9]|\s*(,|$))/i.test(control);
  return !/(private|no-store|no-cache)\s*(,|$)/i.test(control) && (lives || sharedLife);
}

function without(all: readonly string[], some: readonly string[]): string[] {
  return all.filter((token) => !some.includes(token));
}
