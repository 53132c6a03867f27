// A store for express-session whose calls are in the request's session, so that a login or a logout is known wherever the
// user's next request lands. express-session tells a store nothing of the request, so each request gets a store of its own.
import { randomUUID } from "node:crypto";
import type { IncomingMessage } from "node:http";
import type { Change } from "./client.js";
import { WaypointError } from "./errors.js";
import { SAME_AGE_MS } from "./login.js";
import { checkedTtl, checkKey } from "./words.js";

export interface StoreOptions {
  /** Begins every key. The default is "sess:". */
  prefix?: string;
  /** A login ends this long after it began, however much it is used. The default is 30 days, or its cookie's age if that is more. */
  lifeMs?: number;
}

const DEFAULT_LIFE_MS = 30 * 86_400_000;

interface Data {
  /** Its age is no number if it lasts until the browser closes. */
  cookie: { originalMaxAge?: unknown };
}

type Done = (error: unknown, data?: unknown) => void;
type Handler = (request: never, response: never, next: (error?: unknown) => void) => unknown;

/**
 * A login creates a "live" key, whose value nothing writes again, and a logout deletes it. So no save from a request that
 * overlaps the logout, or from a region that is cut off, can undo it. A delete also beats a change of that key's TTL.
 *
 * A touch must not write the data again either, or it could undo a save. It writes a copy, which stands in once the data
 * has expired. Each save but the first has a name, which lasts as long as the login, and only a copy with that name counts.
 *
 * A save that needs the live key for longer notes that in one more key, until some request has reached its home.
 */
function methodsFor(request: IncomingMessage & { sessionID?: string }, prefix: string, limitMs: number | undefined, rolling: boolean): object {
  const { cache } = request;
  const lifeMs = limitMs ?? DEFAULT_LIFE_MS;
  const keysOf = (id: string) => [`${prefix}{${id}}`, `${prefix}{${id}}:data`, `${prefix}{${id}}:save`, `${prefix}{${id}}:copy`, `${prefix}{${id}}:longer`] as const;
  const ttlOf = ({ cookie }: Data) => (typeof cookie.originalMaxAge === "number" ? cookie.originalMaxAge : lifeMs);
  /** The logins that this request has found, begun or ended, each with the TTL that its data had. */
  const met = new Map<string, number>();
  /** The cookie's, if it was not found. express-session then forgets it, though another region may have it. */
  let unseen: string | undefined;
  let last: Promise<unknown> = Promise.resolve();
  /** The calls take effect in the order in which they were made. */
  const answer = (done: Done | undefined, work: () => Promise<unknown>) => {
    last = last.then(work).then(
      (data) => done && process.nextTick(done, null, data),
      (error: Error) => (done ? process.nextTick(done, error) : process.emitWarning(error)),
    );
  };
  /** That is a decision, so no response waits for it. It is not needed for weeks. */
  const extend = (id: string, ttlMs: number) => {
    const [apart, [liveKey, , , , longerKey]] = [cache.using(cache.session.fork()), keysOf(id)];
    const done = apart.do(liveKey, ["PEXPIRE", Math.ceil(ttlMs), "GT"]).then(() => apart.compareAndDel(longerKey, String(ttlMs)));
    done.catch((error: Error) => process.emitWarning(error));
  };
  const find = async (id: string): Promise<{ text?: string; name: string }> => {
    const [live, data, saved, copy, longer] = await cache.mget(keysOf(id));
    if (live && longer) extend(id, Number(String(longer)));
    const name = `${saved ?? ""} `;
    const copied = String(copy).startsWith(name) ? String(copy).slice(name.length) : undefined;
    return { text: live ? (data?.toString() ?? copied) : undefined, name };
  };
  const read = async (id: string): Promise<Data | null> => JSON.parse((await find(id)).text ?? "null");
  /**
   * Stores what `merge` makes of the data that is there. A session that has ended since this request met it stays ended:
   * its user may have logged out with no cookie to tell of it.
   */
  const save = (id: string, data: Data, done: Done | undefined, merge: (given: Data, stored: Data | null) => Data) => {
    const copy = (async (): Promise<Data> => JSON.parse(JSON.stringify(data)))();
    copy.catch(() => {}); // it is reported in its turn
    answer(done, async () => {
      const given = await copy;
      const stored = met.has(id) ? await read(id) : null;
      if (met.has(id) && !stored) return;
      // express-session gives the cookie its whole age again as the response leaves, which may be after this save.
      const [[liveKey, key, saveKey, copyKey, longerKey], ttlMs] = [keysOf(id), ttlOf(given)];
      const changes: Change[] = [ttlMs > 0 ? { key, value: JSON.stringify(merge(given, stored)), ttlMs } : { key, value: null }];
      const longest = limitMs ?? Math.max(ttlMs, lifeMs);
      // Another route may be rolling, though this one is not.
      if (stored) changes.push({ key: saveKey, value: randomUUID().slice(-12), ttlMs: longest }, { key: copyKey, value: null });
      else changes.push({ key: liveKey, value: "1", ttlMs: longest });
      const lengthens = stored && !limitMs && ttlMs > Math.max(lifeMs, ttlOf(stored));
      if (lengthens) changes.push({ key: longerKey, value: String(ttlMs), ttlMs });
      await cache.atomic(changes);
      if (lengthens) extend(id, ttlMs);
      met.set(id, ttlMs);
    });
  };

  const get = (id: string, done: Done) =>
    answer(done, async () => {
      const data = await read(id);
      if (data) met.set(id, ttlOf(data));
      else if (id === request.sessionID) unseen ??= id;
      return data;
    });
  const set = (id: string, data: Data, done?: Done) => save(id, data, done, (given) => given);
  /** It is a save only if the handler has changed the cookie's age. */
  const touch = (id: string, data: Data, done?: Done) => {
    const [ttlMs, before] = [ttlOf(data), met.get(id) ?? NaN];
    if (!(ttlMs > 0 && Math.abs(ttlMs - before) < SAME_AGE_MS)) return save(id, data, done, (given, stored) => ({ ...(stored ?? given), cookie: given.cookie }));
    answer(done, async () => {
      const { text, name } = await find(id);
      if (text) await cache.set(keysOf(id)[3], name + text, { ttlMs });
    });
  };
  const destroy = (id: string, done?: Done) => {
    const ids = unseen !== undefined && id === request.sessionID ? [id, unseen] : [id];
    answer(done, async () => {
      for (const each of ids) met.set(each, 0);
      await cache.atomic(ids.flatMap(keysOf).map((key) => ({ key, value: null })));
    });
  };
  // Only a rolling cookie outlasts its last save. Otherwise a request that changes nothing writes nothing.
  return { get, set, destroy, touch: rolling ? touch : undefined };
}

/**
 * express-session's middleware, with its data in Waypoint. Use it in place of `session(options)`, after `middleware({ cache })`.
 *
 * @param session The express-session module.
 */
export function expressSessions<Options extends { store?: unknown; rolling?: boolean; unset?: string }, Made extends Handler>(
  session: ((options: Options) => Made) & { Store: abstract new () => object },
  options: NoInfer<Options>,
  { prefix = "sess:", lifeMs }: StoreOptions = {},
): Made {
  if (options.store) throw new WaypointError("INVALID", "expressSessions makes the store, so leave that option out");
  checkKey(`${prefix}{}`);
  const life = lifeMs === undefined ? undefined : checkedTtl(lifeMs);
  class Store extends session.Store {
    /** For login.ts. */
    readonly destroysUnset = options.unset === "destroy";
  }
  const handlerFor = (request: IncomingMessage) => session({ ...options, store: Object.assign(new Store(), methodsFor(request, prefix, life, Boolean(options.rolling))) });
  const handler: Handler = (request: IncomingMessage, response, next) =>
    request.cache ? handlerFor(request)(request as never, response, next) : next(new WaypointError("NOSESSION", "put middleware({ cache }) before expressSessions"));
  return handler as Made;
}
