// A store for express-session whose calls are in the request's session, so that a login or a logout is known wherever the
// user's next request lands. express-session tells a store nothing of the request, so each request gets a store of its own.
import type { IncomingMessage } from "node:http";
import type { Change, Handle } from "./client.js";
import { WaypointError } from "./errors.js";
import { checkedTtl, checkKey } from "./words.js";

export interface StoreOptions {
  /** Begins every key. The default is "sess:". */
  prefix?: string;
  /** A login ends this long after it began, however much it is used. The default is 30 days, or its cookie's age if that is more. */
  lifeMs?: number;
}

const DEFAULT_LIFE_MS = 30 * 86_400_000;

interface Data {
  cookie: { maxAge?: number | null };
}

type Done = (error: unknown, data?: unknown) => void;
type Handler = (request: never, response: never, next: (error?: unknown) => void) => unknown;

/**
 * A login creates a "live" key, which nothing writes again, and a logout deletes it. So no save from a request that
 * overlaps the logout, or from a region that is cut off, can undo it.
 */
function methodsFor(cache: Handle, prefix: string, lifeMs: number, rolling: boolean): object {
  const keysOf = (id: string) => [`${prefix}{${id}}`, `${prefix}{${id}}:data`] as const;
  /** The logins that this request has found, begun or ended. */
  const met = new Set<string>();
  const answer = (done: Done | undefined, work: () => Promise<unknown>) =>
    void work().then(
      (data) => done && process.nextTick(done, null, data),
      (error: Error) => (done ? process.nextTick(done, error) : process.emitWarning(error)),
    );

  const get = (id: string, done: Done) =>
    answer(done, async () => {
      const [live, data] = await cache.mget(keysOf(id));
      if (!live || !data) return null;
      met.add(id);
      return JSON.parse(String(data));
    });
  const set = (id: string, data: Data, done?: Done) =>
    answer(done, async () => {
      const [[liveKey, key], ttlMs] = [keysOf(id), data.cookie.maxAge ?? lifeMs];
      const changes: Change[] = [ttlMs > 0 ? { key, value: JSON.stringify(data), ttlMs } : { key, value: null }];
      if (!met.has(id)) changes.push({ key: liveKey, value: "1", ttlMs: Math.max(ttlMs, lifeMs) });
      await cache.atomic(changes);
      met.add(id);
    });
  const destroy = (id: string, done?: Done) => answer(done, () => (met.add(id), cache.atomic(keysOf(id).map((key) => ({ key, value: null })))));
  // Only a rolling cookie outlasts its last save. Otherwise a request that changes nothing writes nothing.
  return { get, set, destroy, touch: rolling ? set : undefined };
}

/**
 * express-session's middleware, with its data in Waypoint. Use it in place of `session(options)`, after `middleware({ cache })`.
 *
 * @param session The express-session module.
 */
export function expressSessions<Options extends { store?: unknown; rolling?: boolean }, Made extends Handler>(
  session: ((options: Options) => Made) & { Store: abstract new () => object },
  options: NoInfer<Options>,
  { prefix = "sess:", lifeMs = DEFAULT_LIFE_MS }: StoreOptions = {},
): Made {
  if (options.store) throw new WaypointError("INVALID", "expressSessions makes the store, so leave that option out");
  checkKey(`${prefix}{}`);
  const life = checkedTtl(lifeMs);
  class Store extends session.Store {}
  const handlerFor = (cache: Handle) => session({ ...options, store: Object.assign(new Store(), methodsFor(cache, prefix, life, options.rolling === true)) });
  const handler: Handler = (request: IncomingMessage, response, next) =>
    request.cache ? handlerFor(request.cache)(request as never, response, next) : next(new WaypointError("NOSESSION", "put middleware({ cache }) before expressSessions"));
  return handler as Made;
}
