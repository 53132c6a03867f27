// A watch. It has a connection of its own.
import { setTimeout as sleep } from "node:timers/promises";
import { dial, type Endpoint } from "./connection.js";
import { hasCode, WaypointError } from "./errors.js";
import { type Argument, Decoder, encode, type Reply } from "./resp.js";
import type { Servers } from "./route.js";
import type { Server } from "./server.js";
import { checkKey, checkKeys } from "./words.js";

/** A server sends progress every second, and has three to begin. */
const [SILENCE_MS, BEGIN_MS] = [2000, 4000];
/** The longest before a watch moves, so that thousands do not arrive at once. */
const PAUSE_MS = 100;

/** Give either `keys` or a `prefix`. */
export interface WatchOptions {
  keys?: readonly string[];
  prefix?: string;
  /** The `cursor` of an earlier watch of the same keys, in any process. This one goes on from there. */
  from?: string;
  /** Ends the watch, with its reason. */
  signal?: AbortSignal;
}

export interface WatchEvent {
  /** A reset says to read the keys now. It begins a watch that has no `from`, and comes again whenever changes may have been missed. */
  kind: "set" | "del" | "expired" | "reset" | "progress";
  key: string;
  /** Covers the event, so whoever it is passed on to reads nothing older. */
  token: string;
  /** Where to resume, once this event has been handled. */
  cursor: string;
}

/** What a watch needs of its client. */
export interface Watching {
  servers: Servers;
  /** Aborts when the client is closed. */
  life: AbortSignal;
  timeoutMs: number;
  token(): string;
}

export function checkTopics(keys: readonly string[], prefix: string): void {
  checkKeys(keys);
  [prefix, ...keys].forEach(checkKey);
  if (keys.length > 0 === (prefix !== "")) throw new WaypointError("INVALID", "a watch takes either keys or a prefix");
}

/** Yields the events of one server after another. */
export async function* watch({ servers, life, timeoutMs, token }: Watching, { keys = [], prefix = "", from = "", signal }: WatchOptions): AsyncGenerator<WatchEvent, void> {
  checkTopics(keys, prefix);
  const [topics, ends] = [prefix ? ["PREFIX", prefix] : ["KEY", ...keys], signal ? [life, signal] : [life]];
  let [cursor, failures, givesUpAt, server] = [from, 0, 0, undefined as Server | undefined];
  for (;;) {
    server = choose(servers, server);
    try {
      for await (const words of eventsOf(server.endpoint, ["WP.WATCH", token(), ...(cursor ? ["FROM", cursor] : []), ...topics], ends)) {
        if (!servers.home.includes(server)) throw new WaypointError("UNAVAILABLE", `${server.endpoint.addr}: it is no longer of the client's region`);
        const [what, name = "", kind, covering = ""] = words.map(String);
        if (what === "change") yield { kind: kind as WatchEvent["kind"], key: name, token: covering, cursor };
        if (what !== "progress" || name === cursor) continue;
        const first = cursor === "";
        [cursor, failures] = [name, 0];
        yield { kind: first ? "reset" : "progress", key: "", token: cursor, cursor };
      }
    } catch (error) {
      for (const end of ends) end.throwIfAborted();
      if (failures++ === 0) givesUpAt = performance.now() + timeoutMs;
      if (hasCode(error, "RESET")) cursor = "";
      else if (!(error instanceof WaypointError && error.retryable) || performance.now() >= givesUpAt) throw error;
    }
    await sleep(Math.random() * PAUSE_MS);
  }
}

/** A watch that went abroad would stay there, and no longer tell what the client's reads show. */
function choose({ home }: Servers, last: Server | undefined): Server {
  const prefer = (servers: readonly Server[], fits: (server: Server) => boolean) => (servers.some(fits) ? servers.filter(fits) : servers);
  const others = prefer(home, (server) => server !== last);
  const sound = prefer(others, (server) => !server.health.failure);
  return sound[last ? Math.floor(Math.random() * sound.length) : 0]!;
}

/** It reads only as fast as its caller, and always ends by throwing. */
async function* eventsOf(endpoint: Endpoint, command: Argument[], ends: AbortSignal[]): AsyncGenerator<Reply[], never> {
  for (const end of ends) end.throwIfAborted();
  const [socket, decoder] = [dial(endpoint), new Decoder()];
  const hangUp = () => socket.destroy();
  let [timer, patienceMs] = [undefined as NodeJS.Timeout | undefined, BEGIN_MS];
  // Sockets are read between timers and immediates, so a stall of this process is no silence.
  const listen = () => {
    const own = (timer = setTimeout(() => setImmediate(() => timer === own && socket.destroy(new Error("it fell silent"))), patienceMs));
  };
  const rest = () => (timer = void clearTimeout(timer));
  try {
    for (const end of ends) end.addEventListener("abort", hangUp);
    for (const words of [...endpoint.greeting, command]) socket.write(encode(words));
    listen();
    for await (const data of socket) {
      rest();
      for (const reply of decoder.feed(data as Buffer)) {
        for (const end of ends) end.throwIfAborted();
        if (reply instanceof WaypointError) throw reply;
        if (!Array.isArray(reply)) continue; // it answers the greeting
        patienceMs = SILENCE_MS;
        yield reply;
      }
      listen();
    }
    throw new Error("it closed the connection");
  } catch (error) {
    throw error instanceof WaypointError ? error : new WaypointError("UNAVAILABLE", `${endpoint.addr}: ${(error as Error).message}`);
  } finally {
    rest();
    hangUp();
    for (const end of ends) end.removeEventListener("abort", hangUp);
  }
}
