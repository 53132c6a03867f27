// A browser keeps the last cookie that it gets of a name, in whatever order responses arrive. So a token is carried in
// a cookie's name, where no other can replace it. A response removes only cookies that came with its request, and sets
// the token that covers them. journal/decisions/clients/cookies.md shows that fewer names would lose tokens.
import { randomInt } from "node:crypto";
import type { IncomingMessage, OutgoingHttpHeaders } from "node:http";
import { WaypointError } from "./errors.js";
import type { Session } from "./session.js";
import { isMark, isRegionMark, isWhole, mayBeUndated } from "./token.js";

const PREFIX = "wp.";
/** Names a stream's mark. That has no time limit, since the stream may run for hours. */
const STREAM_PREFIX = "wp-stream.";
const CROSS_SITE = "; SameSite=None; Secure";
const NAME = /^\s*wp\.([\w-]+)=/;
const STREAM_NAME = /^\s*wp-stream\.([\w-]+)=/;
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

export function checkDomain(domain: string | undefined): void {
  if (domain !== undefined && (typeof domain !== "string" || !/^\.?[A-Za-z\d-]+(\.[A-Za-z\d-]+)*$/.test(domain))) {
    throw new WaypointError("INVALID", `cookieDomain is ${JSON.stringify(domain)}; it must be a domain such as "example.com"`);
  }
}

/** Servers skip the region of a mark that ends in "-c" once it has been silent for 60 s, so an outage locks no user out. */
const forCookie = (mark: string) => (isRegionMark(mark) && !mark.endsWith("-c") ? `${mark}-c` : mark);

/** The caller of a request that came without a token. A damaged cookie counts for nothing. */
export class Browser {
  readonly #brought: string[];
  readonly #streams: string[];
  readonly #domain: string;

  /** Merges the tokens in a request's cookies. It throws BADTOKEN if some may be missing. */
  constructor(private readonly session: Session, private readonly request: IncomingMessage, domain?: string) {
    this.#domain = domain ? `; Domain=${domain}` : "";
    const cookies = (request.headers.cookie ?? "").split(";");
    this.#brought = cookies.flatMap((cookie) => NAME.exec(cookie)?.[1] ?? []).filter(isWhole);
    if (cookies.length >= FULL_JAR && this.#brought.length >= SAFE_TOKENS) {
      throw new WaypointError("BADTOKEN", "too many requests overlapped, so the browser may have dropped cookies with their tokens; try again in a minute");
    }
    this.#streams = cookies.flatMap((cookie) => STREAM_NAME.exec(cookie)?.[1] ?? []).filter(isRegionMark);
    for (const token of [...this.#brought, ...this.#streams]) session.merge(token);
    session.inCookies = true;
  }

  /**
   * Whether a CDN may give the response to others without asking again, so that it must have no token in a cookie.
   * File servers say "public, max-age=0" by themselves, whatever the request did. A header for CDNs alone, such as
   * CDN-Cache-Control, may overrule that.
   */
  #isShared(response: OutgoingHttpHeaders): boolean {
    const control = String(response["cache-control"]);
    if (!["GET", "HEAD"].includes(this.request.method ?? "") || !/public|s-maxage/i.test(control)) return false;
    const forCdns = Object.keys(response).filter((name) => /(-cache|surrogate|edge)-control$/.test(name)).map((name) => String(response[name]));
    return isKept(control, !/max-?age="?0+\b/i.test(control)) || forCdns.some((own) => isKept(own, /max-age="?0*[1-9]/i.test(own)));
  }

  /**
   * The values of Set-Cookie that give it the session's tokens in place of those that it brought, or take a broken
   * session's away. Nothing else removes a mark, which an overlapping response may have set again for later writes.
   *
   * @param streamMarks The marks in the header, if the response is a stream.
   */
  cookies(response: OutgoingHttpHeaders, streamMarks?: readonly string[]): string[] {
    const { broken } = this.session;
    if (!broken && this.#isShared(response)) return [];
    const current = broken ? [] : this.session.tokens();
    const marks = broken ? [] : without([...new Set([...(streamMarks ?? this.session.marks().keys())].map(forCookie))], this.#streams);
    const lasting = streamMarks ? marks.filter(isRegionMark) : [];
    const replaced = without(this.#brought, current).filter((token) => broken || !isMark(token));
    // A fallback that has no time may have happened again since its cookie was set.
    const unchanged = this.#brought.filter((token) => !mayBeUndated(token));
    const given = [...(replaced.length > 0 ? current : without(current, unchanged)), ...without(marks, lasting)];
    // Overlapping responses pick different ones, and so remove more between them.
    while (replaced.length > MAX_REMOVALS) replaced.splice(randomInt(replaced.length), 1);
    // Only a Secure cookie can come back with a POST from another site, such as a bank's. Browsers send Sec-Fetch-Site
    // just to HTTPS and localhost, and one that refuses Secure there keeps the Lax cookie. A WebSocket's handshake
    // may lack that header anywhere.
    const { "sec-fetch-site": site, "sec-websocket-key": handshake, origin } = this.request.headers;
    const kinds = site || (handshake && origin) ? ["; SameSite=Lax", CROSS_SITE] : ["; SameSite=Lax"];
    const set = [
      ...given.map((token) => `${PREFIX}${token}=1; Path=/; Max-Age=${SECONDS}; HttpOnly; Priority=Low`),
      ...lasting.map((mark) => `${STREAM_PREFIX}${mark}=1; Path=/; HttpOnly`),
    ];
    const removal = `=; Path=/; Max-Age=0${site === "cross-site" ? CROSS_SITE : ""}`;
    return [
      ...set.flatMap((cookie) => kinds.map((kind) => cookie + kind + this.#domain)),
      ...replaced.map((token) => PREFIX + token + removal + this.#domain),
      // A stream's cookie may be from before the site had a domain.
      ...(broken ? this.#streams.slice(0, MAX_REMOVALS) : []).flatMap((mark) => [...new Set(["", this.#domain])].map((domain) => STREAM_PREFIX + mark + removal + domain)),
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
