// A stream's header leaves before its sender has finished, so it has a mark that names the sender's region. The sender
// pins its past there before it sends more. The receiver resolves the mark before each later cache call.
import { hasCode, WaypointError } from "./errors.js";
import { failIn } from "./merge.js";
import type { Backend } from "./region.js";
import type { Session } from "./session.js";
import { clusterOf, forServer, isMark, isRegionMark, joined, SEPARATOR } from "./token.js";

/** How many clusters a session may use. */
export const MAX_CLUSTERS = 4;

/** A client through which streams are pinned. */
export interface Home {
  readonly region: Backend;
  readonly severalClusters: boolean;
}

/** Those of the process's open clients, the oldest first. */
export const openHomes = new Set<Home>();

/** The client that the session last used, or else the oldest. With several clusters, there is one for each. */
function homesOf(session: Session): Home[] {
  const [first, ...others] = [...session.homes, ...openHomes].filter(({ region }) => region.mark !== undefined);
  if (!first?.severalClusters) return first ? [first] : [];
  const homes = [first, ...others.filter((home) => home.severalClusters)];
  const clusters = homes.map(({ region }) => clusterOf(region.mark!));
  return homes.filter((_, i) => clusters.indexOf(clusters[i]!) === i).slice(0, MAX_CLUSTERS);
}

const lateCall = (why: string) => new WaypointError("LATEWRITE", `the session moved on after its stream had begun, and the receiver cannot be told: ${why}`);

/** The sending end of a stream. Make it as the header leaves. */
export class Outlet {
  /** The header's marks. */
  readonly marks: readonly string[];
  readonly #homes: readonly Home[];
  /** Those that the receiver renews. */
  readonly #named: readonly string[];
  readonly #header: string;
  #pinned: { tokens: readonly string[]; marks: ReadonlyMap<string, number> };
  /** The parts of the receiver's own header. It need not be told what it has told us. */
  #heard: readonly string[] = [];

  constructor(private readonly session: Session) {
    this.#homes = homesOf(session);
    this.#pinned = { tokens: session.tokens(), marks: session.marks() };
    this.marks = [...new Set([...this.#pinned.marks.keys(), ...this.#homes.map(({ region }) => region.mark!)])];
    this.#named = this.marks.filter(isRegionMark);
    this.#header = joined(session.tokens(), this.#named);
  }

  /** Takes the header of the response, which may come while the request goes on. */
  hear(header: string): void {
    this.#heard = header.split(SEPARATOR).filter((part) => !isMark(part) || isRegionMark(part));
  }

  /**
   * Makes the header stand for the session's whole past. Call it before sending anything, the stream's end included, and
   * send nothing if it fails. It returns no promise unless the session has moved.
   */
  cover(): Promise<void> | undefined {
    const [tokens, marks] = [this.session.tokens(), this.session.marks()];
    const isCovered = ([mark, arrival]: [string, number]) => this.#named.includes(mark) || this.#heard.includes(mark) || this.#pinned.marks.get(mark) === arrival;
    const isKnown = (token: string) => this.#pinned.tokens.includes(token) || this.#heard.includes(token);
    return tokens.every(isKnown) && [...marks].every(isCovered) ? undefined : this.#pin(tokens, marks);
  }

  async #pin(tokens: string[], marks: ReadonlyMap<string, number>): Promise<void> {
    if (this.#homes.length === 0) throw lateCall("open a Waypoint client in this process");
    const pins = this.#homes.map(({ region, severalClusters }) => region.run("WP.PIN", [forServer([joined(tokens, marks.keys())], severalClusters), this.#header]));
    await Promise.all(pins).catch((error: unknown) => failIn(this.session)(hasCode(error, "ERR") ? lateCall(error.message) : error));
    this.#pinned = { tokens, marks };
  }
}
