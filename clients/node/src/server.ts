import { basename } from "node:path";
import type { ConnectionOptions } from "node:tls";
import { type Attempt, Connection, type Endpoint } from "./connection.js";
import { WaypointError } from "./errors.js";
import { Health } from "./health.js";
import { resolver } from "./resolver.js";
import type { Argument } from "./resp.js";

export type { Argument };

export interface Credentials {
  /**
   * The service's name, in printable ASCII with no spaces. Metrics and `waypoint status` count the sessions that each name
   * starts, which shows who drops tokens. The default is the name of the program's file.
   */
  name?: string;
  /** The user whose password it is, if not the default one. */
  username?: string;
  /** Sent with AUTH on every connection. */
  password?: string;
  /** If set, connections use TLS with these options. */
  tls?: ConnectionOptions;
}

const programsName = () => basename(process.argv[1] ?? process.argv0).replace(/[^!-~]/g, "_").slice(0, 1024) || "node";

/** One server. All calls share one connection to it, and another for bulk, each dialled when needed. */
export class Server {
  readonly health = new Health();
  readonly endpoint: Endpoint;
  readonly #lanes = new Map<boolean, Connection>();
  #closed = false;

  /** @param tellsWaits Has the server report how long each command waited for its token. */
  constructor(readonly addr: string, { name = programsName(), username, password, tls }: Credentials, tellsWaits: boolean) {
    const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(addr) ?? [];
    if (!host || Number(port) > 65535) throw new WaypointError("INVALID", `the address ${JSON.stringify(addr)} is not host:port`);
    if (typeof name !== "string" || !/^[!-~]{1,1024}$/.test(name)) {
      throw new WaypointError("INVALID", `the name is ${JSON.stringify(name)}; use up to 1024 printable ASCII characters, and no space`);
    }
    const greeting = [["WP.UNORDERED"], ["CLIENT", "CAPA", "LABELS"], ["CLIENT", "SETNAME", name]];
    if (password) greeting.unshift(["AUTH", username || "default", password]);
    if (tellsWaits) greeting.push(["WP.WAITS"]);
    this.endpoint = { addr, host, port: Number(port), tls, greeting, lookup: resolver(), health: this.health };
  }

  /** Sends a command once, on a connection that is not silent. */
  send(words: readonly Argument[], bulk: boolean, wake: () => void): Attempt {
    let connection = this.#lanes.get(bulk);
    if (!connection || connection.silent || connection.closed) {
      connection?.retire();
      this.health.dialled();
      this.#lanes.set(bulk, (connection = new Connection(this.endpoint, bulk)));
    }
    const attempt = connection.send(words, wake);
    if (this.#closed) connection.retire();
    return attempt;
  }

  /** Closes each connection once no call waits on it. */
  close(): void {
    this.#closed = true;
    for (const connection of this.#lanes.values()) connection.retire();
  }
}
