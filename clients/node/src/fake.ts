import { randomBytes } from "node:crypto";
import { EventEmitter, once } from "node:events";
import { isDeepStrictEqual } from "node:util";
import { bypassedKeys } from "./bypass.js";
import { bodyOf, isSealed, seal } from "./checksum.js";
import { Client } from "./client.js";
import { ID_LIFE_MS } from "./clock.js";
import { INCR_WITH_TTL } from "./decisions.js";
import { WaypointError } from "./errors.js";
import { checkOneTag, runCommand, type State, wrongType } from "./fakecommands.js";
import { GROUP_PREFIX } from "./group.js";
import { STANDBY_LAG_MS } from "./load.js";
import { MAX_CLUSTERS, openHomes } from "./home.js";
import type { Backend, Options } from "./region.js";
import type { Argument, Reply } from "./resp.js";
import { clusterOf, EVERYWHERE, isMark, NEW } from "./token.js";
import { checkTopics, type WatchEvent, type WatchOptions } from "./watch.js";

/** Stands in for Lua. `call` runs a command on the script's key, which it omits. If that throws, the script's earlier writes stand. */
export type Script = (call: (...command: Argument[]) => Reply, args: Argument[]) => Reply;

/** A script's own error is its reply. */
function replyOf(script: Script, ...args: Parameters<Script>): Reply {
  try {
    return script(...args);
  } catch (error) {
    if (error instanceof WaypointError) return error;
    throw error;
  }
}

const incrWithTtl: Script = (call, [by, ttlMs]) => {
  call("INCRBY", by!);
  call("PEXPIRE", ttlMs!, "NX");
  return call("GET");
};

/**
 * A cache for unit tests, which needs no cluster. It is as stale as Waypoint is allowed to be: a session sees
 * a write only if its token covers it, or after `settle`. So code that drops a token reads the old value every time.
 * Each fake is a cluster, and a session may use several.
 */
export class FakeClient extends Client {
  readonly #model: Model;

  constructor({ ambient }: Pick<Options, "ambient"> = {}) {
    const model = new Model();
    super(model, { ambient, severalClusters: true });
    this.#model = model;
    // Tests close no fakes. A stream whose session has used none gets the marks of the latest.
    for (const home of [...openHomes].filter(({ region }) => region instanceof Model).slice(0, -MAX_CLUSTERS)) openHomes.delete(home);
  }

  /** Shows the writes so far to every session, as replication does in time. */
  settle(): void {
    this.#model.settled = this.#model.writes.length;
  }

  /** Has the fake, which cannot run Lua, call a function in place of the script with this source. */
  define(source: string, script: Script): void {
    this.#model.scripts.set(source, script);
  }

  /** Lets time pass for TTLs. Nothing expires otherwise. */
  advance(ms: number): void {
    this.#model.elapsed += ms;
    this.#model.changes.emit("any");
  }
}

interface Write {
  key: string;
  value: Buffer | null;
  expires: number;
  /** -1 for none. */
  revision: bigint;
  /** When it was made, or 0 for a fill. */
  madeAt: number;
  /** Its version, or that of its message's stamp. */
  dated: number;
  /** By the time that `advance` moves. */
  at: number;
  /** The stamp of the message whose ID it has. */
  message?: string;
  step?: number;
  /** The places of writes that came before a message's, and were made after it. */
  losesTo?: number[];
  decided?: boolean;
  /** Its session's, just after it. */
  past?: bigint;
  /** Is set for a cached absence, to its generation. */
  noRow?: string;
  /** Stands in place of the value of a hash or a set. */
  collection?: Map<string, string> | Set<string>;
}

/** Answers a client's commands. A token is the set of writes in its past, with a bit for each. */
class Model implements Backend {
  readonly stats = { retries: 0, failures: {} };
  readonly writes: Write[] = [];
  /** So many of the first writes are visible to all. */
  settled = 0;
  elapsed = 0;
  readonly #name = randomBytes(8).toString("hex");
  readonly #header = FAKE + this.#name;
  readonly #mark = `${EVERYWHERE}-${this.#name}`;
  mark: string | undefined = this.#mark;
  /** All that its mark stands for. A cluster's stands for more, but only this is promised. */
  #pinned = 0n;
  readonly #stamps = new Map<string, Pick<Write, "dated" | "at">>();
  /** The replies to writes with a message's ID. */
  readonly #delivered = new Map<string, string>();
  /** What each decision answered, and the place of the last write of its key by then. */
  readonly #receipts = new Map<string, [reply: Reply, place: number]>();
  readonly scripts = new Map([[INCR_WITH_TTL, incrWithTtl]]);
  /** Wakes the watches. */
  readonly changes = new EventEmitter().setMaxListeners(0);

  get now(): number {
    return performance.timeOrigin + performance.now();
  }

  close(): void {
    this.mark = undefined;
    this.changes.emit("any");
  }

  /** Tells of each change at once, with a token that covers it. Sessions without that token see it only after `settle`. */
  async *watch({ keys = [], prefix = "", from, signal }: WatchOptions): AsyncGenerator<WatchEvent, void> {
    checkTopics(keys, prefix);
    const wanted = (key: string) => (prefix ? key.startsWith(prefix) : keys.includes(key));
    const everyWrite = () => (1n << BigInt(this.writes.length)) - 1n;
    let cursor = from || this.#tokenOf(everyWrite());
    let told = this.#changesBy(this.#pastOf(cursor), wanted);
    if (!from) yield { kind: "reset", key: "", token: cursor, cursor };
    for (;;) {
      signal?.throwIfAborted();
      if (!this.mark) throw new WaypointError("CLOSED", "the client is closed");
      const [latest, next] = [this.#changesBy(everyWrite(), wanted), this.#tokenOf(everyWrite())];
      const news = [...latest].filter(([key, change]) => !isDeepStrictEqual(told.get(key), change));
      if (news.length === 0) {
        await once(this.changes, "any", { signal }).catch(() => {}); // it throws the signal's own reason above
        continue;
      }
      for (const [key, change] of news) yield { ...change, key, cursor };
      [told, cursor] = [latest, next];
      yield { kind: "progress", key: "", token: cursor, cursor };
    }
  }

  /** The last change of each wanted key in a past. */
  #changesBy(past: bigint, wanted: (key: string) => boolean): Map<string, Pick<WatchEvent, "kind" | "token">> {
    const shown = (place: number) => has(past, place);
    const changes = new Map<string, Pick<WatchEvent, "kind" | "token">>();
    for (const [place, w] of this.writes.entries()) {
      if (!wanted(w.key) || !shown(place) || w.losesTo?.some(shown)) continue;
      const kind = !w.value && !w.collection ? "del" : w.expires > this.elapsed ? "set" : "expired";
      changes.set(w.key, { kind, token: this.#tokenOf((w.past ?? 0n) | (1n << BigInt(place))) });
    }
    return changes;
  }

  /** Other fakes' parts of the token come back. */
  async run(name: string, args: Argument[]): Promise<unknown> {
    if (name === "WP.PIN") return this.#pin(String(args[0]), String(args[1]));
    const others = bodiesOf(args.at(TOKEN_AT[name] ?? -1)).filter((body) => !body.startsWith(this.#header));
    const withOthers = (token: unknown) => [token, ...others.map(sealed)].join(".");
    const reply = this.#answerOnce(name, args);
    this.changes.emit("any");
    return Array.isArray(reply) ? [withOthers(reply[0]), ...reply.slice(1)] : withOthers(reply);
  }

  #answerOnce(name: string, args: Argument[]): unknown {
    const tokenAt = ["WP.ATOMIC", "WP.DEL", "WP.SET"].indexOf(name);
    if (tokenAt < 0 || args.at(-2) !== "ID" || !/^[\w.-]+\+\d+$/.test(String(args.at(-1)))) return this.#answer(name, args);
    // A redelivered message's write only adds the first one to its session.
    const write = JSON.stringify([name, args.filter((_, i) => i !== tokenAt)]);
    const [words, [message, stepText]] = [args.slice(0, -2), this.#messageOf(args.at(-1))];
    const { dated, at } = this.#stamps.get(message)!;
    const keys = name === "WP.ATOMIC" ? [...changes(words.slice(1))].map(([, key]) => String(key)) : [String(words[0])];
    const [step, known] = [Number(stepText), this.#pastOf(args[tokenAt])];
    const later = (key: string) => this.#laterThan(message, step, key);
    // A node minds the decisions that it has.
    const isTold = (place: number) => has(known, place) || (this.writes[place]!.decided && place < this.settled);
    if (keys.flatMap(later).some((place) => isTold(place) && this.writes[place]!.message !== message)) {
      throw new WaypointError("STALE", "a key has a write from after the message was sent");
    }
    if (!this.#delivered.has(write)) {
      const [first, age] = [this.writes.length, this.elapsed - at];
      if (name === "WP.SET" && Number(option(words.slice(3), "PX") ?? Infinity) <= age) {
        throw new WaypointError("BADID", "the ID is so old that the write has already expired");
      }
      this.#delivered.set(write, String(this.#answer(name, words)));
      const made = this.writes.slice(first);
      for (const each of made) Object.assign(each, { message, step, dated, expires: each.expires - age });
      for (const each of made) each.losesTo = later(each.key);
    }
    return this.#tokenOf(known | this.#pastOf(this.#delivered.get(write)));
  }

  #messageOf(id: Argument | undefined): [message: string, step: string] {
    const [stamps = "", step = ""] = String(id).split("+");
    const message = stamps.split(".").find((stamp) => this.#stamps.has(stamp));
    if (!message) throw new WaypointError("BADID", "the message has no stamp from this cluster");
    if (this.elapsed - this.#stamps.get(message)!.at > ID_LIFE_MS) throw new WaypointError("BADID", "the ID is too old");
    return [message, step];
  }

  /** The fake is the key's home, so a decision sees every write of the key. */
  #decideOnce(key: string, token: Argument | undefined, words: Argument[]): unknown {
    const from = words[0] === "ID" ? this.#messageOf(words.splice(0, 2)[1]) : undefined;
    const [id, first] = [from ? JSON.stringify([key, from]) : "", this.writes.length];
    const [past, read] = [this.#withSettled(this.#pastOf(token)), this.writes[this.#newest(key, EVERY_WRITE)]];
    const [reply, place] = this.#receipts.get(id) ?? this.#decide(key, words);
    if (id) this.#receipts.set(id, [reply, place]);
    const last = this.writes[place];
    const made = (1n << BigInt(this.writes.length)) - (1n << BigInt(first));
    for (const write of this.writes.slice(first)) Object.assign(write, { decided: true, message: from?.[0], step: Number(from?.[1]), past: past | (read?.past ?? 0n) | made });
    if (last) last.past ??= past | (read?.past ?? 0n) | (1n << BigInt(place));
    return [this.#tokenOf(past | (last?.past ?? 0n)), reply];
  }

  #decide(key: string, [name, ...args]: Argument[]): [reply: Reply, place: number] {
    if (String(name).toUpperCase() === "HOLDALL") return this.#holdAll([key, ...args.slice(2).map(String)], args[0]!, args[1]!);
    const place = this.#newest(key, EVERY_WRITE);
    const state = this.#state(place);
    const call = (...command: Argument[]) => runCommand(state, command, true);
    const reply = String(name).toUpperCase() === "EVAL" ? replyOf(this.#script(String(args[0])), call, args.slice(1)) : call(name!, ...args);
    if (isDeepStrictEqual(state, this.#state(place))) return [reply, place];
    const { value, ttlMs } = state;
    const write = this.#newWrite(key, typeof value === "string" ? Buffer.from(value, "latin1") : undefined, ["PX", ttlMs]);
    if (value && typeof value === "object") write.collection = value;
    return [reply, this.writes.push(write) - 1];
  }

  #holdAll(keys: string[], value: Argument, ttlMs: Argument): [reply: Reply, place: number] {
    const different = [...new Set(keys)];
    checkOneTag(different);
    const held = different.map((key) => this.#newest(key, EVERY_WRITE)).find((place) => this.#state(place).value !== null);
    if (held !== undefined) return [0, held];
    for (const key of different) this.#decide(key, ["SET", value, ...(Number(ttlMs) ? ["PX", ttlMs] : [])]);
    return [1, this.writes.length - 1];
  }

  #script(source: string): Script {
    const script = this.scripts.get(source);
    if (!script) throw new WaypointError("ERR", "the fake runs no Lua; give it a function for this script with define");
    return script;
  }

  /** A copy of what a write has left. */
  #state(place: number): State {
    const write = this.writes[place];
    const value = structuredClone(this.#collection(place)) ?? this.#value(place)?.toString("latin1") ?? null;
    return { value, ttlMs: write && value !== null ? write.expires - this.elapsed : Infinity };
  }

  #collection(place: number): Write["collection"] {
    const write = this.writes[place];
    return write && write.expires > this.elapsed ? write.collection : undefined;
  }

  #pin(text: string, header: string): string {
    const named = header.split(".").filter(isMark).map(clusterOf);
    const news = bodiesOf(text).filter((body) => !header.includes(sealed(body)));
    if (news.some((body) => !named.includes(clusterOf(`${EVERYWHERE}-${body.slice(FAKE.length)}`)))) {
      throw new WaypointError("ERR", "the stream's header cannot stand for this session: it has no mark of one of its clusters");
    }
    if (bypassedKeys(text.split(".")) & ~bypassedKeys(header.split("."))) {
      throw new WaypointError("ERR", "the stream's header cannot stand for this session: it has since used a row that the cache did not take");
    }
    this.#pinned |= this.#pastOf(this.#sync(text, false));
    return this.#mark;
  }

  /** Other fakes' marks come back. So does that of every region, as one that stands for the writes so far. */
  #sync(text: string, all: boolean): string {
    const marks = text.split(".").filter(isMark).map((mark) => (mark === EVERYWHERE ? UNTIL + nextVersion() : mark));
    const others = marks.filter((mark) => !mark.startsWith(this.#mark));
    const until = all ? Infinity : Math.max(...marks.map((mark) => (mark.startsWith(UNTIL) ? parseInt(mark.slice(UNTIL.length)) : 0)));
    const past = this.writes.reduce((past, w, place) => (w.dated < until ? past | (1n << BigInt(place)) : past), this.#pastOf(text));
    return [this.#tokenOf(others.length < marks.length ? past | this.#pinned : past), ...others].join(".");
  }

  /** The places of the writes of a key that a message's loses to. */
  #laterThan(message: string, step: number, key: string): number[] {
    const isLater = (w: Write) => (w.message === message ? w.step! > step : w.madeAt > 0 && w.dated > this.#stamps.get(message)!.dated);
    return this.writes.flatMap((w, place) => (w.key === key && isLater(w) ? [place] : []));
  }

  #answer(name: string, args: Argument[]): unknown {
    const key = String(args[0]);
    switch (name) {
      case "WP.GET":
      case "WP.ROWS":
      case "WP.MGET": {
        const past = this.#afterReading(args.slice(0, -1), args.at(-1));
        const places = args.slice(0, -1).map((key) => this.#newest(String(key), past));
        if (name === "WP.GET" && this.#collection(places[0]!)) throw wrongType();
        const grouped = args.some((key) => String(key).startsWith(GROUP_PREFIX));
        const row = (place: number) => (grouped && this.writes[place]?.madeAt ? null : this.#row(place));
        return [this.#tokenOf(past), ...places.map((place) => (name === "WP.ROWS" ? row(place) : this.#value(place)))];
      }
      case "WP.LOAD": {
        const past = this.#afterReading([key], args[1]);
        const seen = this.#newest(key, past);
        if (this.#collection(seen)) throw wrongType();
        const [value, w] = [this.#row(seen), this.writes[seen]];
        const noRow = w && w.expires > this.elapsed ? w.noRow : undefined;
        const generation = String(option(args.slice(2), "GROUP") ?? "");
        if (args.at(-1) === "ABSENT" && noRow?.startsWith(generation)) return [this.#tokenOf(past), Buffer.from(noRow), Buffer.from("ABSENT")];
        const needsPrimary = noRow !== undefined || (!value && this.#value(seen)) || this.#revisions(key, past, this.elapsed).includes(-1n);
        if (value && w?.madeAt) return [this.#tokenOf(past), value, Buffer.from("WRITTEN")];
        const hit = value !== null && String(value).startsWith(generation);
        return hit ? [this.#tokenOf(past), value, null] : [this.#tokenOf(past), null, Buffer.from((needsPrimary ? "!" : "") + this.#ticket(key, seen))];
      }
      case "WP.DO":
        return this.#decideOnce(key, args[1], args.slice(2));
      case "WP.READ": {
        const past = this.#afterReading([key], args[1]);
        return [this.#tokenOf(past), runCommand(this.#state(this.#newest(key, past)), args.slice(2), false)];
      }
      case "WP.SET":
        return this.#write(args[2], this.#newWrite(key, args[1], args.slice(3)));
      case "WP.DEL":
        return this.#write(args[1], this.#newWrite(key, undefined, args.slice(2)));
      case "WP.ATOMIC":
        return this.#writeAll(args[0], args.slice(1));
      case "WP.FILL": {
        const ticket = String(args[3]).replace(/^!/, "");
        if (args[4] === "ABSENT" && args[5]) return this.#fill({ ...this.#newWrite(key, undefined, args.slice(5)), noRow: String(args[1]) }, args[2], ticket);
        if (args[4] === "ABSENT") return this.#fillAbsent(key, args[2], Number(ticket));
        return this.#fill(this.#newWrite(key, args[1], args.slice(4)), args[2], ticket);
      }
      case "WP.SYNC":
        return this.#sync(key, args[1] === "ALL");
      case "WP.STAMP": {
        const dated = nextVersion();
        this.#stamps.set(`m${this.#name}-${dated}`, { dated, at: this.elapsed });
        return [this.#tokenOf(this.#pastOf(args[0])), `m${this.#name}-${dated}`];
      }
      case "WP.MERGE":
        return this.#tokenOf(this.#pastOf(args[0]));
      default:
        throw new WaypointError("ERR", `the fake has no ${name}`);
    }
  }

  /** As in a cluster, a first read, or one that shows something new, brings its session up to date. */
  #afterReading(keys: Argument[], token: Argument | undefined): bigint {
    const past = this.#pastOf(token);
    const shown = keys.map((key) => this.#newest(String(key), past));
    return past && shown.every((place) => place < 0 || has(past, place)) ? past : this.#withSettled(past);
  }

  #withSettled(past: bigint): bigint {
    return past | ((1n << BigInt(this.settled)) - 1n);
  }

  /** A write with a revision is only a hint, which a read-through call loads again. */
  #row(place: number): Buffer | null {
    const w = this.writes[place];
    return w?.madeAt && w.revision >= 0 ? null : this.#value(place);
  }

  /** Those of a key's visible writes from the minute before a time, and since. */
  #revisions(key: string, past: bigint, at: number): bigint[] {
    return this.writes.filter((w, i) => w.key === key && (i < this.settled || has(past, i)) && w.at > at - STANDBY_LAG_MS).map((w) => w.revision);
  }

  #writeAll(token: Argument | undefined, ops: Argument[]): string {
    const first = this.writes.length;
    for (const [verb, key, value, ...options] of changes(ops)) {
      token = this.#write(token, this.#newWrite(String(key), verb === "DEL" ? undefined : value, options));
    }
    for (const write of this.writes.slice(first)) write.past = this.#pastOf(token);
    return String(token);
  }

  #newWrite(key: string, value: Argument | undefined, options: Argument[]): Write {
    return {
      key,
      value: value === undefined ? null : Buffer.from(value as string | Buffer),
      expires: this.elapsed + Number(option(options, "PX") ?? Infinity),
      revision: BigInt(String(option(options, "REV") ?? -1)),
      madeAt: this.now,
      dated: nextVersion(),
      at: this.elapsed,
    };
  }

  #fill(fill: Write, token: Argument | undefined, ticket: string): string {
    const earlier = this.writes.filter((w) => w.key === fill.key);
    const known = earlier.reduce((highest, w) => (w.revision > highest ? w.revision : highest), -1n);
    if (fill.revision >= 0 && fill.revision < known) throw new WaypointError("STALE", `load the row again from the primary; known revision ${known}`);
    const last = this.#newest(fill.key, EVERY_WRITE);
    const lost = ticket !== String(last);
    // A row and an absence that race cancel each other.
    if (lost && (fill.noRow ?? this.writes[last]?.noRow) !== undefined) return this.#fillAbsent(fill.key, token, Number(ticket));
    return lost ? this.#tokenOf(this.#pastOf(token)) : this.#write(token, { ...fill, madeAt: 0 });
  }

  /** The write that a miss saw, or the last of the absences that have followed it, since its row is newer than those. */
  #ticket(key: string, seen: number): string {
    for (const [place, w] of this.writes.entries()) {
      if (place <= seen || w.key !== key) continue;
      if (w.value || w.madeAt) break;
      seen = place;
    }
    return String(seen);
  }

  /** Cancels the fills that raced a miss, and loses to any other write that did. */
  #fillAbsent(key: string, token: Argument | undefined, seen: number): string {
    const lost = this.writes.slice(seen + 1).some((w) => w.key === key && w.madeAt);
    return lost ? this.#tokenOf(this.#pastOf(token)) : this.#write(token, { ...this.#newWrite(key, undefined, []), madeAt: 0 });
  }

  #write(token: Argument | undefined, write: Write): string {
    const past = this.#pastOf(token);
    write.past = this.#withSettled(past) | (1n << BigInt(this.writes.push(write) - 1));
    return this.#tokenOf(write.past);
  }

  /** The place of the last visible write of a key that loses to no other, or -1. */
  #newest(key: string, past: bigint): number {
    const visible = (place: number) => place < this.settled || has(past, place);
    return this.writes.map((w, i) => w.key === key && visible(i) && !w.losesTo?.some(visible)).lastIndexOf(true);
  }

  #tokenOf(past: bigint): string {
    return sealed(this.#header + past.toString(16));
  }

  #pastOf(tokens: Argument | undefined): bigint {
    const own = bodiesOf(tokens).filter((body) => body.startsWith(this.#header));
    return own.reduce((past, body) => past | BigInt(`0x0${body.slice(this.#header.length)}`), 0n);
  }

  #value(place: number): Buffer | null {
    const write = this.writes[place];
    return write?.value && write.expires > this.elapsed ? Buffer.from(write.value) : null;
  }
}

let version = 0;
/** Orders the writes and stamps of all fakes. */
const nextVersion = () => ++version;

/** Begins a mark that stands for every write below a version. */
const UNTIL = `${EVERYWHERE}-but-below-`;

/** Takes an atomic write's changes out of its arguments. */
function* changes(ops: Argument[]): Generator<Argument[]> {
  while (ops.length > 0) yield ops.splice(0, ops[0] === "DEL" ? 2 : ops[3] === "PX" ? 5 : 3);
}

const option = (options: Argument[], name: string) => options.find((_, i) => i % 2 === 1 && options[i - 1] === name);

const has = (past: bigint, place: number) => ((past >> BigInt(place)) & 1n) === 1n;

const EVERY_WRITE = -1n;

/** Begins a token's body, and reads "rfake" in base64. The fake's name and its past follow, in hex. */
const FAKE = "\xad\xf6\xa4\x7b";
const sealed = (body: string) => seal(Buffer.from(body, "latin1"));
/** Where a command has its token, if not at the end. */
const TOKEN_AT: Record<string, number> = { "WP.ATOMIC": 0, "WP.SYNC": 0, "WP.DEL": 1, "WP.DO": 1, "WP.READ": 1, "WP.LOAD": 1, "WP.SET": 2, "WP.FILL": 2 };

/** The bodies of the joined tokens that have a past. */
function bodiesOf(tokens: Argument | undefined): string[] {
  const issued = String(tokens).split(".").filter((token) => token !== NEW && !isMark(token) && !token.startsWith("db-") && !token.startsWith("w-"));
  return issued.map((token) => {
    const body = bodyOf(token).toString("latin1");
    if (!isSealed(token) || !body.startsWith(FAKE)) throw new WaypointError("BADTOKEN", "the token is not from a fake");
    return body;
  });
}
