// Which servers a client knows, and which of them takes a call's next attempt, and when.
import { Contests } from "./contest.js";
import type { WaypointError } from "./errors.js";
import { backoff } from "./health.js";
import type { Server } from "./server.js";

/** How many servers are learned from the cluster. */
const FALLBACKS = 3;
/** After either, a call turns to other regions. */
const REFUSALS_AT_HOME = 2;
const ATTEMPTS_AT_HOME = 3;
const FIRST_PAUSE_MS = 25;

const hostOf = (addr: string) => addr.slice(0, addr.lastIndexOf(":")).replace(/^\[|\]$/g, "");

/** Home is the region of the first listed server that has given its map. The other listed servers are abroad. */
export class Servers {
  home: readonly Server[];
  abroad: readonly Server[] = [];
  mapped = false;
  /** Without a map, the others may be far off. */
  readonly contests = new Contests((now) => (this.mapped ? this.home.filter((server) => server.health.isSound(now)) : []));
  readonly #listed: Server[];
  #learned: Server[] = [];
  /** The place of that first server. */
  #source = Infinity;

  constructor(addrs: readonly string[], private readonly newServer: (addr: string) => Server) {
    this.home = this.#listed = addrs.map(newServer);
  }

  /** Takes a home server's map, and replaces the fallbacks that have failed or left. */
  learn(addrs: ReadonlySet<string>, source: Server): void {
    if (addrs.size === 0) return;
    this.mapped = true;
    if (this.#listed.includes(source)) this.#source = Math.min(this.#source, this.#listed.indexOf(source));
    const before = this.#learned;
    const unused = [...addrs].filter((addr) => ![...this.#listed, ...before].some((server) => server.addr === addr));
    this.#learned = before.filter((server) => addrs.has(server.addr) && !(server.health.failure && unused.length > 0));
    while (unused.length > 0 && this.#learned.length < FALLBACKS) {
      const elsewhere = unused.filter((addr) => !this.#isBesideFirst(addr));
      const choices = elsewhere.length > 0 ? elsewhere : unused;
      const addr = choices[Math.floor(Math.random() * choices.length)]!;
      unused.splice(unused.indexOf(addr), 1);
      this.#learned.push(this.newServer(addr));
    }
    // Those listed before the source may be of a nearer region, and so keep their places.
    const [leading, rest] = [this.#listed.slice(0, this.#source + 1), this.#listed.slice(this.#source + 1)];
    this.abroad = rest.filter((server) => !addrs.has(server.addr));
    const fallbacks = [...rest.filter((server) => addrs.has(server.addr)), ...this.#learned];
    this.home = [...leading, ...fallbacks.sort((a, b) => Number(this.#isBesideFirst(a.addr)) - Number(this.#isBesideFirst(b.addr)))];
    for (const server of before) if (!this.#learned.includes(server)) server.close();
  }

  /** Such a server is tried last, since what silences the first has often taken its whole machine. */
  #isBesideFirst(addr: string): boolean {
    const first = this.#listed[0]!;
    return [hostOf(first.addr), first.health.ip].includes(hostOf(addr));
  }

  close(): void {
    for (const server of [...this.#listed, ...this.#learned]) server.close();
  }
}

/** One call's way through the servers. Unless told where to start, that is at home: at the preferred server, if that is sound. */
export class Route {
  readonly #home: readonly Server[];
  readonly #abroad: readonly Server[];
  readonly #mapped: boolean;
  readonly #tried: Server[] = [];
  readonly #refusers: Server[] = [];
  #busy = false;
  #pauses = 0;

  constructor(servers: Servers, mayTravel: boolean, private readonly start?: Server, private readonly preferred?: Server) {
    this.#home = servers.home;
    this.#mapped = servers.mapped;
    this.#abroad = mayTravel ? servers.abroad : [];
  }

  /** Overload is not spread to other regions. */
  get #choices(): readonly Server[] {
    return this.#busy || this.#abroad.length === 0 ? this.#home : [...this.#home, ...this.#abroad];
  }

  /** Undefined if every server is down, and not yet due another dial. */
  best(now: number): Server | undefined {
    if (this.start && this.#tried.length === 0 && this.start.health.due <= now) return this.start;
    const leaving = this.#refusers.length >= REFUSALS_AT_HOME || this.#tried.length >= ATTEMPTS_AT_HOME;
    const preferred = this.#tried.length === 0 && this.preferred?.health.isSound(now) && this.#home.includes(this.preferred) ? this.preferred : undefined;
    const best = preferred ?? least(this.#choices, (server) => {
      if (server.health.due > now) return Infinity;
      const abroad = this.#abroad.includes(server);
      const turns = (abroad ? this.#tried : this.#refusers).filter((other) => other === server).length;
      const stillDown = server.health.failure !== undefined && this.#tried.includes(server);
      return 8 * turns + 4 * Number(abroad !== leaving) + 2 * Number(stillDown) + Number(server.health.resting(now)); // each outweighs the rest
    });
    if (!best || this.#tried.length > 0 || !best.health.lags.inDoubt(now)) return best;
    const witness = this.#witnessFor(best, now);
    return witness && best.health.lags.yieldsTo(witness.health.lags, now) ? witness : best;
  }

  /** The server that would take its calls. Without a map it may be far off, and so must seem quicker. */
  #witnessFor({ health: suspect }: Server, now: number): Server | undefined {
    return this.#home.find(({ health }) => health !== suspect && health.isSound(now) && (this.#mapped || health.tripMs < suspect.tripMs));
  }

  /** Whether another region answered what home is thought unable to. */
  isDetour(answerer: Server): boolean {
    return this.#abroad.includes(answerer) && (this.#refusers.length > 0 || this.start !== undefined);
  }

  /** The first server to be due another dial. */
  get soonest(): Server {
    return least(this.#choices, (server) => server.health.due)!;
  }

  sent(server: Server): void {
    this.#tried.push(server);
  }

  /** Returns the pause before the next attempt. There is none while another server may well do better. */
  failed(server: Server, { code }: WaypointError, now: number): number {
    this.#busy = code === "BUSY";
    // BADID counts as an answer, or each new ID would run out at a refuser.
    if (code === "BADID") this.answered(server);
    else if (code !== "UNAVAILABLE") this.#refusers.push(server);
    const best = this.best(now);
    const fresh = best && !this.#tried.includes(best) && (this.#abroad.includes(best) || this.#refusers.length < REFUSALS_AT_HOME);
    return !this.#busy && (fresh || this.#tried.length === 1) ? 0 : backoff(FIRST_PAUSE_MS, this.#pauses++);
  }

  /** Steers the next calls off a server that refused what its neighbour could answer. */
  answered(server: Server): void {
    if (!this.#home.includes(server)) return;
    if (this.#refusers.at(-1) !== server && !this.#busy) {
      for (const refuser of this.#refusers) if (refuser !== server) refuser.health.rest();
    }
  }
}

/** The first server with the least finite rank. */
function least(servers: readonly Server[], rank: (server: Server) => number): Server | undefined {
  let [best, bestRank] = [undefined as Server | undefined, Infinity];
  for (const server of servers) {
    const its = rank(server);
    if (its < bestRank) [best, bestRank] = [server, its];
  }
  return best;
}
