import { WaypointError } from "./errors.js";
import type { MessageId } from "./message.js";
import type { Argument, Reply } from "./resp.js";
import { checkedTtl, checkKey, checkValue, expiry } from "./words.js";

export interface WriteOptions {
  /** The key expires after this long; by default, never. */
  ttlMs?: number;
}

export interface IdOptions {
  /** Makes the write the same in every delivery of a queue's message. */
  id?: MessageId;
}

type Text = string | Buffer;
type SetOptions = WriteOptions & IdOptions;

export interface ExpireOptions extends IdOptions {
  /** Changes the TTL only if the key has none or has one, or if the new end is later or earlier. No TTL counts as the latest. */
  when?: keyof typeof CONDITIONS;
}

const CONDITIONS = { noTtl: "NX", hasTtl: "XX", later: "GT", earlier: "LT" };

/** It returns the sum as text, since Lua's numbers have only 53 bits. */
export const INCR_WITH_TTL = "redis.call('INCRBY',KEYS[1],ARGV[1]) redis.call('PEXPIRE',KEYS[1],ARGV[2],'NX') return redis.call('GET',KEYS[1])";

/** A client's conditional writes, counters, hashes, sets and scripts. Each change is a decision, as `do` describes. */
export abstract class Decisions {
  /**
   * Makes a decision: runs one of Redis's commands, which omits its key, in that key's home region. Decisions on a key
   * happen one at a time, whatever regions they come from, and each happens once, however often it has to be sent.
   *
   * If the command itself fails, as with WRONGTYPE, it has changed nothing. After a retryable error it may have
   * happened, and a second call is a second decision, unless both have a message's `id`.
   */
  abstract do(key: string, command: readonly Argument[], options?: IdOptions): Promise<Reply>;

  /** `do` for a command that only reads. Like `get`, it is answered in this region, and reflects the session's past. */
  abstract read(key: string, command: readonly Argument[]): Promise<Reply>;

  /** Runs a Lua script as one decision. Its KEYS[1] is this key, and it may use others of that hash tag. */
  async eval(key: string, script: string, args: readonly Argument[] = [], options?: IdOptions): Promise<Reply> {
    return this.do(key, ["EVAL", script, ...listOf(args)], options);
  }

  /** Stores a value unless the key has one, and tells whether it did. Of callers in any regions, only one succeeds. */
  async setIfAbsent(key: string, value: Text, options?: SetOptions): Promise<boolean> {
    return (await this.#set(key, value, ["NX"], options)) !== null;
  }

  /**
   * `setIfAbsent` for up to 16 keys of one hash tag, such as "{BA117}:12A" and "{BA117}:12B". It stores the value in all
   * of them or in none, and no reader sees some without the others. Release each with `compareAndDel`.
   */
  async holdAll(keys: readonly string[], value: Text, options: SetOptions = {}): Promise<boolean> {
    const [[first, ...others], [, ttlMs = 0]] = [listOf(keys), expiry(options)];
    if (first === undefined) throw new WaypointError("INVALID", "there are no keys to hold");
    others.forEach(checkKey);
    checkValue(value);
    return (await this.do(first, ["HOLDALL", value, ttlMs, ...others], options)) === 1;
  }

  /** Stores a value if the key has one, and tells whether it did. */
  async setIfPresent(key: string, value: Text, options?: SetOptions): Promise<boolean> {
    return (await this.#set(key, value, ["XX"], options)) !== null;
  }

  /** `setIfAbsent`, but gives the value that the key then has. That says who holds a key, even when an earlier call's outcome is unknown. */
  async getOrSet(key: string, value: Text, options?: SetOptions): Promise<Buffer> {
    return ((await this.#set(key, value, ["NX", "GET"], options)) as Buffer | null) ?? Buffer.from(value);
  }

  /** Stores a value if the key has `old`, and tells whether it did. */
  async compareAndSet(key: string, old: Text, value: Text, options?: SetOptions): Promise<boolean> {
    return (await this.#set(key, value, ["IFEQ", old], options)) !== null;
  }

  /** Deletes a key if it has `old`, and tells whether it did. Release a hold with this: `del` could end the next holder's. */
  async compareAndDel(key: string, old: Text, options?: IdOptions): Promise<boolean> {
    return (await this.do(key, ["DELIFEQ", old], options)) === 1;
  }

  /** Stores a value, and gives the one that it replaced. */
  async getSet(key: string, value: Text, options?: SetOptions): Promise<Buffer | null> {
    return (await this.#set(key, value, ["GET"], options)) as Buffer | null;
  }

  /** Deletes a key, and gives its value. Only one caller gets it. */
  async getDel(key: string, options?: IdOptions): Promise<Buffer | null> {
    return (await this.do(key, ["GETDEL"], options)) as Buffer | null;
  }

  /**
   * Adds to a counter, which starts at zero, and gives the sum. A counter with no TTL gets `ttlMs` in the same step.
   * A sum beyond 2^53 is stored, but throws a RangeError; `do` gives it as a bigint.
   */
  async incr(key: string, by = 1, options: SetOptions = {}): Promise<number> {
    const [, ttlMs] = expiry(options);
    return exactly(await this.do(key, ttlMs === undefined ? ["INCRBY", whole(by)] : ["EVAL", INCR_WITH_TTL, whole(by), ttlMs], options));
  }

  /** Has a key end after so long, if it has a value and meets any condition. Tells whether it did. */
  async expire(key: string, ttlMs: number, { when, id }: ExpireOptions = {}): Promise<boolean> {
    if (when !== undefined && !Object.hasOwn(CONDITIONS, when)) throw new WaypointError("INVALID", `when is ${when}; it must be one of ${Object.keys(CONDITIONS).join(", ")}`);
    return (await this.do(key, ["PEXPIRE", Math.ceil(checkedTtl(ttlMs)), ...(when ? [CONDITIONS[when]] : [])], { id })) === 1;
  }

  /** Removes a key's TTL, and tells whether it had one. */
  async persist(key: string, options?: IdOptions): Promise<boolean> {
    return (await this.do(key, ["PERSIST"], options)) === 1;
  }

  /** Stores fields in a hash, and tells how many of them are new. A hash has one TTL, for all its entries. */
  async hset(key: string, fields: Readonly<Record<string, Text>> | ReadonlyMap<string, Text>, options?: IdOptions): Promise<number> {
    if (typeof fields !== "object" || fields === null || Array.isArray(fields)) throw new WaypointError("INVALID", "hset takes its fields in an object or a Map");
    return this.#changeEach(key, "HSET", (fields instanceof Map ? [...fields] : Object.entries(fields)).flat(), options);
  }

  /** Stores a field unless the hash has it, and tells whether it did. */
  async hsetIfAbsent(key: string, field: string, value: Text, options?: IdOptions): Promise<boolean> {
    return (await this.do(key, ["HSETNX", field, value], options)) === 1;
  }

  /** `incr` for the counter in a field. */
  async hincr(key: string, field: string, by = 1, options?: IdOptions): Promise<number> {
    return exactly(await this.do(key, ["HINCRBY", field, whole(by)], options));
  }

  /** Removes fields, and tells how many of them the hash had. Removing the last deletes the key. */
  async hdel(key: string, fields: readonly string[], options?: IdOptions): Promise<number> {
    return this.#changeEach(key, "HDEL", fields, options);
  }

  async hget(key: string, field: string): Promise<Buffer | null> {
    return (await this.read(key, ["HGET", field])) as Buffer | null;
  }

  /** The fields of a hash. A missing key has none. */
  async hgetAll(key: string): Promise<Map<string, Buffer>> {
    const [words, fields] = [(await this.read(key, ["HGETALL"])) as Buffer[], new Map<string, Buffer>()];
    for (let i = 0; i < words.length; i += 2) fields.set(textOf(words[i]!), words[i + 1]!);
    return fields;
  }

  /** Adds members to a set, and tells how many of them are new. A set has one TTL, for all its entries. */
  async sadd(key: string, members: readonly string[], options?: IdOptions): Promise<number> {
    return this.#changeEach(key, "SADD", members, options);
  }

  /** Removes members, and tells how many of them the set had. Removing the last deletes the key. */
  async srem(key: string, members: readonly string[], options?: IdOptions): Promise<number> {
    return this.#changeEach(key, "SREM", members, options);
  }

  async sismember(key: string, member: string): Promise<boolean> {
    return (await this.read(key, ["SISMEMBER", member])) === 1;
  }

  /** The members of a set. A missing key has none. */
  async smembers(key: string): Promise<Set<string>> {
    return new Set(((await this.read(key, ["SMEMBERS"])) as Buffer[]).map(textOf));
  }

  #set(key: string, value: Text, conditions: Argument[], options: SetOptions = {}): Promise<Reply> {
    checkValue(value);
    return this.do(key, ["SET", value, ...conditions, ...expiry(options)], options);
  }

  async #changeEach(key: string, name: string, words: readonly Argument[], options?: IdOptions): Promise<number> {
    return listOf(words).length === 0 ? 0 : ((await this.do(key, [name, ...words], options)) as number);
  }
}

const STRICT_UTF8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** It throws for the other bytes that another client may have stored, since two such names could come out alike. */
function textOf(bytes: Buffer): string {
  const text = bytes.toString();
  return text.includes("\ufffd") ? STRICT_UTF8.decode(bytes) : text;
}

/** A string would be spread into its characters. */
function listOf<T>(words: readonly T[]): readonly T[] {
  if (!Array.isArray(words)) throw new WaypointError("INVALID", `an array is needed, not a ${typeof words}`);
  return words;
}

function whole(by: number): number {
  if (!Number.isSafeInteger(by)) throw new WaypointError("INVALID", `a counter takes a whole number, not ${String(by)}`);
  return by;
}

function exactly(sum: Reply): number {
  const number = Number(String(sum));
  if (!Number.isSafeInteger(number)) throw new RangeError(`the counter is now ${String(sum)}, which a number cannot hold`);
  return number;
}
