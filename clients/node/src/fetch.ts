import { nameOf, SENDER_HEADER, sessionNamed } from "./outgoing.js";
import { Outlet } from "./outlet.js";
import { HEADER, type Session } from "./session.js";
import { joined, NEW, withoutCopyMarks } from "./token.js";

// The Fetch standard's rules for redirects.
const REDIRECTS = [301, 302, 303, 307, 308];
const MAX_REDIRECTS = 20;
const BODY_HEADERS = ["content-encoding", "content-language", "content-length", "content-location", "content-type"];
const ORIGIN_HEADERS = ["authorization", "cookie", "host", "proxy-authorization"];

/** What is needed of a handle. */
interface Handle {
  readonly session: Session;
  compact(session: Session): Promise<void>;
  compactAfterCall(session: Session, quick: boolean): Promise<void>;
}

/** `Handle.fetch`. It merges the token of the response, and of each redirect or retry before it. outgoing.ts follows its body. */
export async function fetchIn(cache: Handle, input: string | URL | Request, init?: RequestInit): Promise<Response> {
  let request = new Request(input, init);
  const { redirect } = request;
  // Redirects are followed here, since fetch would hide their tokens.
  const options: RequestInit = { ...init, body: undefined, headers: undefined, method: undefined, redirect: "manual" };
  options.signal ??= input instanceof Request ? input.signal : null;
  const streamed = init?.body == null ? hasStream(request) : Symbol.asyncIterator in Object(init.body);
  for (let redirects = 0; ; redirects++) {
    const spare = redirect === "follow" && !streamed ? request.clone() : request;
    const response = await exchange(cache, request, options, streamed);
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

/** Whether a request's body was given as a stream. The Fetch standard tells that only by refusing it this mode. */
function hasStream(request: Request): boolean {
  if (!request.body) return false;
  const copy = request.clone();
  try {
    new Request(copy, { method: "POST", mode: "no-cors", cache: "default" } as RequestInit);
    return false;
  } catch {
    copy.body?.cancel().catch(() => {});
    return true;
  }
}

/** Passes each piece of a body on, and its end, once the request's header stands for all that the session has done. */
function covered(outlet: Outlet): TransformStream {
  return new TransformStream({
    async transform(piece, next) {
      await outlet.cover();
      next.enqueue(piece);
    },
    flush: () => outlet.cover(),
  });
}

async function exchange(cache: Handle, request: Request, options: RequestInit, streamed: boolean): Promise<Response> {
  const { session } = cache;
  await session.unanswered.leaving;
  await cache.compact(session);
  const outlet = streamed && request.body ? new Outlet(session) : undefined;
  // Only the session that a header was copied from knows what the copy's mark stands for.
  const [copy, isOwn] = [request.headers.get(HEADER) ?? NEW, sessionNamed(request.headers.get(SENDER_HEADER) ?? "") === session];
  const given = isOwn ? withoutCopyMarks(copy) : copy;
  request.headers.set(HEADER, session.fork().merge(given).merge(joined([], outlet?.marks)).export());
  request.headers.set(SENDER_HEADER, nameOf(session));
  const response = await fetch(request, outlet ? ({ ...options, body: request.body!.pipeThrough(covered(outlet)), duplex: "half" } as RequestInit) : options);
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
