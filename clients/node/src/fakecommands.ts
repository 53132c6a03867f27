// The commands on one key that the fake can run: those of the typed calls, and their nearest kin.
import { WaypointError } from "./errors.js";
import type { Argument, Reply } from "./resp.js";

/** A key, which a command changes in place. Its texts have a character for each byte. */
export interface State {
  value: string | Map<string, string> | Set<string> | null;
  /** Infinity for none. */
  ttlMs: number;
}

type Result = string | number | bigint | boolean | null | undefined | string[] | typeof OK;
type Command = (key: State, ...args: string[]) => Result;

const OK = Symbol("OK");
const refusal = (text: string) => new WaypointError("ERR", text);
export const wrongType = () => new WaypointError("WRONGTYPE", "Operation against a key holding the wrong kind of value");

/** Refuses different keys that no one decision may have. */
export function checkOneTag(keys: readonly string[]): void {
  const tags = new Set(keys.map((key) => /^[^{]*\{([^}]+)\}/.exec(key)?.[1] ?? key));
  if (tags.size > 1 || keys.length > 16) throw refusal("a decision may use up to 16 keys, which must have one hash tag");
}

function text({ value }: State): string | null {
  if (value !== null && typeof value !== "string") throw wrongType();
  return value;
}

function hash(key: State): Map<string, string> {
  if (!((key.value ??= new Map()) instanceof Map)) throw wrongType();
  return key.value as Map<string, string>;
}

function members(key: State): Set<string> {
  if (!((key.value ??= new Set()) instanceof Set)) throw wrongType();
  return key.value as Set<string>;
}

function integer(digits = ""): bigint {
  if (!/^(0|-?[1-9]\d*)$/.test(digits) || BigInt.asIntN(64, BigInt(digits)) !== BigInt(digits)) throw refusal("value is not an integer or out of range");
  return BigInt(digits);
}

const sum = (old: string | null | undefined, by: string) => integer(String(integer(old ?? "0") + integer(by)));
const incr = (key: State, by: string) => BigInt((key.value = String(sum(text(key), by))));

function set(key: State, value: string, ...options: string[]): Result {
  let [allowed, gets, ttlMs] = [true, false, Infinity];
  for (let option; (option = options.shift()?.toUpperCase()) !== undefined; ) {
    if (option === "NX" || option === "XX") allowed = (key.value === null) === (option === "NX");
    else if (option === "IFEQ") allowed = text(key) === options.shift();
    else if (option === "PX" || option === "EX") ttlMs = Number(integer(options.shift())) * (option === "EX" ? 1000 : 1);
    else if (option === "KEEPTTL") ttlMs = key.ttlMs;
    else if (option === "GET") gets = true;
    else throw refusal("syntax error");
  }
  if (ttlMs <= 0) throw refusal("invalid expire time in 'set' command");
  const reply = gets ? text(key) : allowed ? OK : null;
  if (allowed) Object.assign(key, { value, ttlMs });
  return reply;
}

function expire(key: State, ttlMs: number, conditions: string[]): boolean {
  const holds: Record<string, boolean> = { NX: key.ttlMs === Infinity, XX: key.ttlMs < Infinity, GT: ttlMs > key.ttlMs, LT: ttlMs < key.ttlMs };
  const verdicts = conditions.map((condition) => holds[condition.toUpperCase()]);
  if (verdicts.includes(undefined)) throw refusal("Unsupported option");
  if (key.value === null || verdicts.includes(false)) return false;
  key.ttlMs = ttlMs;
  return true;
}

function deleteIf<T extends Result>(key: State, reply: T): T {
  if (reply !== false) key.value = null;
  return reply;
}

function hset(key: State, ...words: string[]): number {
  if (words.length === 0 || words.length % 2 === 1) throw refusal("wrong number of arguments for 'hset' command");
  const before = hash(key).size;
  for (let i = 0; i < words.length; i += 2) hash(key).set(words[i]!, words[i + 1]!);
  return hash(key).size - before;
}

const READS: Record<string, Command> = {
  GET: text,
  EXISTS: ({ value }) => value !== null,
  PTTL: ({ value, ttlMs }) => (value === null ? -2 : ttlMs === Infinity ? -1 : ttlMs),
  HGET: (key, field) => hash(key).get(field),
  HGETALL: (key) => [...hash(key)].flat(),
  HLEN: (key) => hash(key).size,
  SISMEMBER: (key, member) => members(key).has(member),
  SMEMBERS: (key) => [...members(key)],
  SCARD: (key) => members(key).size,
};

const WRITES: Record<string, Command> = {
  SET: set,
  DEL: (key) => deleteIf(key, key.value !== null),
  DELIFEQ: (key, old) => deleteIf(key, text(key) === old),
  GETDEL: (key) => deleteIf(key, text(key)),
  INCR: (key) => incr(key, "1"),
  DECR: (key) => incr(key, "-1"),
  INCRBY: incr,
  DECRBY: (key, by) => incr(key, String(-integer(by))),
  PEXPIRE: (key, ms, ...conditions) => expire(key, Number(integer(ms)), conditions),
  EXPIRE: (key, seconds, ...conditions) => expire(key, 1000 * Number(integer(seconds)), conditions),
  PERSIST: (key) => expire(key, Infinity, ["XX"]),
  HSET: hset,
  HSETNX: (key, field, value) => !hash(key).has(field) && hset(key, field, value),
  HINCRBY: (key, field, by) => BigInt(hash(key).set(field, String(sum(hash(key).get(field), by))).get(field)!),
  HDEL: (key, ...fields) => fields.filter((field) => hash(key).delete(field)).length,
  SADD: (key, ...added) => added.filter((member) => !members(key).has(member) && members(key).add(member)).length,
  SREM: (key, ...removed) => removed.filter((member) => members(key).delete(member)).length,
};

export function runCommand(key: State, words: readonly Argument[], mayWrite: boolean): Reply {
  const [name = "", ...args] = words.map((word) => (Buffer.isBuffer(word) ? word : Buffer.from(String(word))).toString("latin1"));
  const command = READS[name.toUpperCase()] ?? (mayWrite ? WRITES[name.toUpperCase()] : undefined);
  if (!command) throw refusal(`the fake has no ${name}${mayWrite ? "" : " that only reads"}`);
  if (1 + args.length < command.length) throw refusal(`wrong number of arguments for '${name.toLowerCase()}' command`);
  const result = command(key, ...args);
  if (key.ttlMs <= 0 || (typeof key.value === "object" && !key.value?.size)) Object.assign(key, { value: null, ttlMs: Infinity });
  return replyOf(result);
}

function replyOf(result: Result): Reply {
  if (result === OK) return "OK";
  if (result === null || result === undefined) return null;
  if (typeof result === "string") return Buffer.from(result, "latin1");
  if (Array.isArray(result)) return result.map(replyOf);
  return Number.isSafeInteger(Number(result)) ? Number(result) : BigInt(result);
}
