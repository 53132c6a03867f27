import type { Handle } from "./client.js";
import { nameOf, SENDER_HEADER } from "./outgoing.js";
import { HEADER } from "./session.js";
import { NEW } from "./token.js";

// The Fetch standard's rules for redirects.
const REDIRECTS = [301, 302, 303, 307, 308];
const MAX_REDIRECTS = 20;
const BODY_HEADERS = ["content-encoding", "content-language", "content-length", "content-location", "content-type"];
const ORIGIN_HEADERS = ["authorization", "cookie", "host", "proxy-authorization"];

/** `Handle.fetch`. It merges the token of the response, and of each redirect or retry before it. */
export async function fetchIn(cache: Handle, input: string | URL | Request, init?: RequestInit): Promise<Response> {
  let request = new Request(input, init);
  const { redirect } = request;
  // Redirects are followed here, since fetch would hide their tokens.
  const options: RequestInit = { ...init, body: undefined, headers: undefined, method: undefined, redirect: "manual" };
  options.signal ??= input instanceof Request ? input.signal : null;
  const streamed = Symbol.asyncIterator in Object(init?.body);
  for (let redirects = 0; ; redirects++) {
    const spare = redirect === "follow" && !streamed ? request.clone() : request;
    const response = await exchange(cache, request, options);
    const location = response.headers.get("location");
    if (redirect === "manual" || !REDIRECTS.includes(response.status) || (location === null && redirect === "follow")) {
      return redirects === 0 ? response : Object.defineProperty(response, "redirected", { value: true });
    }
    await response.body?.cancel();
    if (location === null || redirect === "error") throw failure("unexpected redirect");
    if (redirects === MAX_REDIRECTS) throw failure("redirect count exceeded");
    request = await redirected(spare, response.status, new URL(location, request.url));
  }
}

async function exchange(cache: Handle, request: Request, options: RequestInit): Promise<Response> {
  const { session } = cache;
  await cache.compact(session);
  request.headers.set(HEADER, session.fork().merge(request.headers.get(HEADER) ?? NEW).export());
  request.headers.set(SENDER_HEADER, nameOf(session));
  const response = await fetch(request, options);
  const token = response.headers.get(HEADER);
  try {
    if (token !== null || response.ok) session.merge(token);
  } catch (error) {
    await response.body?.cancel();
    throw error;
  }
  await cache.compactAfterCall(session, session.inCookies); // a browser's is merged after every hop, so not at length in an outage
  return response;
}

async function redirected(request: Request, status: number, url: URL): Promise<Request> {
  if (!["http:", "https:"].includes(url.protocol)) throw failure("URL scheme must be a HTTP(S) scheme");
  const headers = new Headers(request.headers);
  if (url.origin !== new URL(request.url).origin) for (const name of ORIGIN_HEADERS) headers.delete(name);
  if (status === 303 ? request.method !== "HEAD" : status < 303 && request.method === "POST") {
    for (const name of BODY_HEADERS) headers.delete(name);
    return new Request(url, { headers });
  }
  if (request.bodyUsed) throw failure("a streamed body cannot be sent again");
  return new Request(url, { method: request.method, headers, body: request.body && (await request.arrayBuffer()) });
}

function failure(cause: string): TypeError {
  return new TypeError("fetch failed", { cause: new Error(cause) });
}
