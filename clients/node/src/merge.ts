// Keeps a session's token short after a wide fan-out, by having a server merge its branches. One merge at a time takes
// them all. A call waits for one that began after it came, and no longer. The marks that streams have left are resolved here too.
import { delayUntil, ID_LIFE_MS } from "./clock.js";
import { hasCode, WaypointError } from "./errors.js";
import type { Backend } from "./region.js";
import type { Session } from "./session.js";
import { forServer, hasValues, isOfCluster, joined, namesClusterOf, unansweredIn } from "./token.js";
import { type Call, traced, type Wait } from "./trace.js";

/** How many tokens a session may hold before they are merged. */
export const FEW_TOKENS = 8;
/** So many still pass most proxies. */
const TOKENS_IN_A_HEADER = 64;
/** How many go in one command. Servers take 1,024. */
export const MAX_JOINED = 512;

/** The longest that a write waits for an unanswered one, before a server is left to judge. */
const MAX_UNANSWERED_MS = 5000;

/** That of a whole call, with the merges before and after it. */
export interface Patience {
  deadline: number;
  quick: boolean;
}

export class Merger {
  readonly #underWay = new WeakMap<Session, Promise<void>>();
  /** Parallel calls share a sync, unless a mark has arrived since it left. */
  readonly #syncs = new WeakMap<Session, { arrival: number; done: Promise<void> }>();

  constructor(private readonly region: Backend, private readonly severalClusters: boolean, private readonly trace?: (call: Call) => void) {}

  join(tokens: readonly string[]): string {
    return forServer(tokens, this.severalClusters);
  }

  patience(quick: boolean): Patience {
    return { deadline: this.region.deadline?.(quick) ?? Infinity, quick };
  }

  /** A call to another service needs no cache, unless the token is too long for a header. */
  patienceOfAHop(session: Session): Patience {
    return this.patience(session.tokens().length <= TOKENS_IN_A_HEADER);
  }

  /** Whether a server would take the session's tokens as they are. */
  isReady(session: Session): boolean {
    return !this.#hasOwn(session.marks()) && session.tokens().length <= MAX_JOINED;
  }

  /**
   * How long a write must wait, since an earlier one that got no answer may still land. A server would hold it too. But a
   * call that timed out meanwhile would leave a new write in doubt, and so would the next.
   */
  unansweredMs(session: Session): number {
    const ms = unansweredIn(session.tokens(), this.region.cluster).until / 1000 - this.region.now;
    // No deadline lies beyond an ID's life. Such a part is damaged, and a server is to say so at once.
    return ms > ID_LIFE_MS ? 0 : Math.min(ms, MAX_UNANSWERED_MS);
  }

  /** Returns the tokens to send. In an outage they stay many, which is still right if a server would take them. */
  async beforeCall(session: Session, patience: Patience): Promise<string[]> {
    const marks = session.marks();
    if (this.#hasOwn(marks)) {
      await this.#resolve(session, marks);
      // A sync waits for other regions, so its time does not show that the cache is silent.
      if (patience.quick) patience.deadline = this.patience(true).deadline;
    }
    return this.#few(session, patience);
  }

  /** Whether the session's past may have a value that no database could give. A mark stands for writes of which nothing is known. */
  needsCache(session: Session): boolean {
    return this.#hasOwn(session.marks()) || session.tokens().some((token) => hasValues(token) && (!this.severalClusters || isOfCluster(token, this.region)));
  }

  /** Whether any of the marks is not just for other clusters. */
  #hasOwn(marks: ReadonlyMap<string, number>): boolean {
    const own = this.severalClusters ? this.region.mark : undefined;
    return own === undefined ? marks.size > 0 : [...marks.keys()].some((mark) => namesClusterOf(mark, own));
  }

  #resolve(session: Session, marks: ReadonlyMap<string, number>): Promise<void> {
    const [arrival, last] = [Math.max(...marks.values()), this.#syncs.get(session)];
    if (last && last.arrival >= arrival) return last.done;
    const done: Promise<void> = this.sync(session, marks).finally(() => this.#syncs.get(session)?.done === done && this.#syncs.delete(session));
    this.#syncs.set(session, { arrival, done });
    return done;
  }

  /** Turns marks into an ordinary past. */
  async sync(session: Session, marks: ReadonlyMap<string, number>, ...options: string[]): Promise<void> {
    const patience = this.patience(false);
    const sent = await this.#few(session, patience);
    const run = (wait?: Wait) => this.region.run("WP.SYNC", [this.join([joined(sent, marks.keys())]), ...options], undefined, false, wait, patience.deadline);
    const reply = await (this.trace ? traced(this.trace, "WP.SYNC", run) : run()).catch(failIn(session));
    session.resolved(marks);
    session.synced(sent, String(reply));
  }

  async #few(session: Session, patience: Patience): Promise<string[]> {
    for (;;) {
      await this.downTo(FEW_TOKENS, session, patience).catch((error: unknown) => {
        if (!(error instanceof WaypointError && error.retryable) || session.tokens().length > MAX_JOINED) throw error;
      });
      const tokens = session.tokens();
      if (tokens.length <= MAX_JOINED) return tokens;
    }
  }

  /** Leaves a browser one token. The call has succeeded, so a bad branch is left for the next to report. */
  afterCall(session: Session, patience: Patience): Promise<void> {
    return this.downTo(session.inCookies ? 1 : FEW_TOKENS, session, patience).catch(() => {});
  }

  async downTo(most: number, session: Session, { deadline, quick }: Patience): Promise<void> {
    const earlier = this.#underWay.get(session);
    if (earlier) await by(deadline, earlier.catch(() => {}));
    let merge = this.#underWay.get(session);
    if (!merge && session.tokens().length > most) {
      merge = this.#merge(session, quick).finally(() => this.#underWay.delete(session));
      this.#underWay.set(session, merge);
    }
    if (merge) await by(deadline, merge);
  }

  /** It has a deadline of its own, since it serves other calls too. */
  async #merge(session: Session, quick: boolean): Promise<void> {
    const [tokens, { deadline }] = [session.tokens(), this.patience(quick)];
    for (let at = 0, merged: string[] = []; at < tokens.length; at += MAX_JOINED) {
      const sent = [...merged, ...tokens.slice(at, at + MAX_JOINED)];
      const reply = String(await this.region.run("WP.MERGE", [this.join(sent)], undefined, quick, undefined, deadline).catch(failIn(session)));
      session.advance(sent, reply);
      merged = reply.split(".");
    }
  }
}

/** Returns what takes note of a command's error in its session, and throws it on. */
export function failIn(session: Session): (error: unknown) => never {
  return (error) => {
    session.broken ||= hasCode(error, "LOST", "BADTOKEN");
    throw error;
  };
}

/** Waits for a merge, but not past a deadline. */
function by(deadline: number, merge: Promise<void>): Promise<void> {
  return new Promise((resolve, reject) => {
    const giveUp = () => reject(new WaypointError("UNAVAILABLE", "the session's tokens were not merged in time"));
    const timer = setTimeout(giveUp, delayUntil(deadline));
    merge.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}
