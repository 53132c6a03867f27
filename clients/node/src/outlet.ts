// A stream's header leaves before its sender has finished, so it has a mark that names the sender's region. The sender
// pins its past there before it sends more. The receiver resolves the mark before each later cache call.
import { hasCode, WaypointError } from "./errors.js";
import { type Home, MAX_CLUSTERS, openHomes } from "./home.js";
import { failIn } from "./merge.js";
import type { Session } from "./session.js";
import { clusterOf, forServer, isOfCluster, isRegionMark, joined, namesClusterOf, SEPARATOR } from "./token.js";

/** The client that the session last used, or else the oldest. With several clusters, there is one for each. */
function homesOf(session: Session): Home[] {
  const [first, ...others] = [...session.homes, ...openHomes].filter(({ region }) => region.mark !== undefined);
  if (!first?.severalClusters) return first ? [first] : [];
  const homes = [first, ...others.filter((home) => home.severalClusters)];
  const clusters = homes.map(({ region }) => clusterOf(region.mark!));
  return homes.filter((_, i) => clusters.indexOf(clusters[i]!) === i).slice(0, MAX_CLUSTERS);
}

const lateCall = (why: string) => new WaypointError("LATEWRITE", `the session moved on after its stream had begun, and the receiver cannot be told: ${why}`);

interface Past {
  tokens: string[];
  marks: ReadonlyMap<string, number>;
  marksForAll: number;
  stakes: number;
}

/** The sending end of a stream. Make it as the header leaves. */
export class Outlet {
  /** The header's marks. */
  readonly marks: readonly string[];
  readonly #homes: readonly Home[];
  /** Those that the receiver renews. */
  readonly #named: readonly string[];
  readonly #header: string;
  readonly #bypasses: number;
  #pinned: Past;
  /** The tokens in the receiver's own header. It need not be told what it has told us. */
  #heard: readonly string[] = [];

  constructor(private readonly session: Session) {
    this.#homes = homesOf(session);
    this.#pinned = this.#past();
    this.#bypasses = session.bypasses;
    this.marks = [...new Set([...this.#pinned.marks.keys(), ...this.#homes.map(({ region }) => region.mark!)])];
    this.#named = this.marks.filter(isRegionMark);
    this.#header = joined(session.tokens(), this.#named);
  }

  /** The session's, but for the marks that only the receiver's own stream has brought. */
  #past(): Past {
    const { session } = this;
    const { stakes } = session.unanswered;
    return { marks: session.marks(this), tokens: session.tokens(), marksForAll: session.marksForAll, stakes };
  }

  /** Takes the header of the response, which may come while the request goes on. */
  hear(header: string): void {
    this.#heard = header.split(SEPARATOR);
  }

  /**
   * Makes the header stand for the session's whole past. Call it before sending anything, the stream's end included, and
   * send nothing if it fails. It returns no promise unless the session has moved, or has writes under way.
   */
  cover(): Promise<void> | undefined {
    const { leaving } = this.session.unanswered;
    return leaving ? leaving.then(() => this.#cover()) : this.#cover();
  }

  #cover(): Promise<void> | undefined {
    const { unanswered } = this.session;
    unanswered.passAll();
    if (this.session.bypasses !== this.#bypasses) return Promise.reject(lateCall("it has since used a row that the cache did not take"));
    const [past, pinned] = [this.#past(), this.#pinned];
    const isCovered = ([mark, arrival]: [string, number]) =>
      isRegionMark(mark) ? this.#named.includes(mark) || pinned.marks.get(mark) === arrival : past.marksForAll === pinned.marksForAll;
    const isKnown = (token: string) => pinned.tokens.includes(token) || this.#heard.includes(token);
    const lacking = [...past.marks].filter((entry) => !isCovered(entry)).map(([mark]) => mark);
    const unknown = past.tokens.filter((token) => !isKnown(token));
    if (lacking.length > 0 || !unknown.every((token) => unanswered.hasMade(token))) return this.#pin(past, lacking);
    // The session has only passed its own writes, which matters to nobody if no server can have any of them.
    const isNeedless = () => unanswered.stakes === pinned.stakes;
    if (unknown.length === 0 || (isNeedless() && unanswered.isIdle)) return undefined;
    const ended = unanswered.ended();
    return this.#pin(past, lacking).catch(async (error: unknown) => {
      if (isNeedless() && hasCode(error, "UNAVAILABLE") && (await ended, isNeedless())) return;
      throw error;
    });
  }

  async #pin(past: Past, marks: string[]): Promise<void> {
    if (this.#homes.length === 0) throw lateCall("open a Waypoint client in this process");
    // A cluster in which the session has gained nothing is left out, so that its outage ends no stream.
    const gained = past.tokens.filter((token) => !this.#pinned.tokens.includes(token));
    const isBehind = ({ region, region: { cluster, mark } }: Home) =>
      cluster === undefined || !mark || gained.some((token) => isOfCluster(token, region)) || marks.some((lacking) => namesClusterOf(lacking, mark));
    const behind = this.#homes.filter(isBehind);
    // Any server will say why the header cannot stand for a gain in none of them.
    const pins = (behind.length > 0 ? behind : this.#homes.slice(0, 1)).map(({ region, severalClusters }) => region.run("WP.PIN", [forServer([joined(past.tokens, marks)], severalClusters), this.#header]));
    await Promise.all(pins).catch((error: unknown) => failIn(this.session)(hasCode(error, "ERR") ? lateCall(error.message) : error));
    this.#pinned = past;
  }
}
