// Checks a call's arguments before anything is sent. A value that is too long would end the connection that all calls share.
import { isUint8Array } from "node:util/types";
import { WaypointError } from "./errors.js";
import type { Argument } from "./server.js";

const MAX_KEY_BYTES = 4096;
const MAX_VALUE_BYTES = 4 << 20;
const MAX_COMMAND_BYTES = (2 << 20) + (64 << 10);
const MAX_COMMAND_ARGS = 16_384;
export const MAX_KEYS = 4096;
/** A thousand years. */
const MAX_TTL_MS = 1000 * 366 * 86_400_000;

export const checkValue = (value: unknown): number => sizeOf("value", value, MAX_VALUE_BYTES);

/** Copies the value of a row from the database. */
export function rowBytes(value: string | Uint8Array): Buffer {
  if (!isUint8Array(value)) checkValue(value);
  const bytes = Buffer.from(value);
  checkValue(bytes);
  return bytes;
}

export const checkKey = (key: unknown): number => sizeOf("key", wellFormed("a key", key), MAX_KEY_BYTES);

/** UTF-8 has no form for half of a surrogate pair, so names that differ only in that would be one name. */
function wellFormed(what: string, text: unknown): unknown {
  if (typeof text === "string" && /\p{Surrogate}/u.test(text)) throw new WaypointError("INVALID", `${what} has half of a surrogate pair, as when a string is cut through an emoji`);
  return text;
}

export function checkKeys(keys: readonly unknown[]): void {
  if (!Array.isArray(keys) || keys.length > MAX_KEYS) throw new WaypointError("INVALID", `a call takes a list of up to ${MAX_KEYS} keys`);
  keys.forEach(checkKey);
}

export function checkChanges(changes: readonly { key: unknown; value: unknown }[]): void {
  const bytes = changes.reduce((sum, { key, value }) => sum + checkKey(key) + (value === null ? 0 : checkValue(value)), 0);
  if (changes.length > MAX_KEYS || bytes > MAX_VALUE_BYTES) {
    throw new WaypointError(
      "INVALID",
      `${changes.length} changes of ${bytes} bytes are over the limit of ${MAX_KEYS} changes and ${MAX_VALUE_BYTES} bytes for an atomic write`,
    );
  }
}

/** Checks one of Redis's commands. */
export function checkCommand(words: readonly unknown[]): void {
  if (!Array.isArray(words) || words.length === 0) throw new WaypointError("INVALID", "a command is an array of its name and its arguments");
  const bytes = words.reduce((sum: number, word) => sum + checkValue(Number.isFinite(word) ? String(word) : wellFormed("an argument", word)), 0);
  if (words.length > MAX_COMMAND_ARGS + 1 || bytes > MAX_COMMAND_BYTES) {
    throw new WaypointError("INVALID", `${words.length - 1} arguments of ${bytes} bytes are over the limit of ${MAX_COMMAND_ARGS} and ${MAX_COMMAND_BYTES} bytes`);
  }
}

/** A decision's ID comes before the command that it carries. */
export function withId(name: string, args: readonly Argument[], id: string): Argument[] {
  return name === "WP.DO" ? [...args.slice(0, 2), "ID", id, ...args.slice(2)] : [...args, "ID", id];
}

export function expiry({ ttlMs }: { ttlMs?: number }): Argument[] {
  if (ttlMs === undefined) return [];
  return ["PX", Math.ceil(checkedTtl(ttlMs))];
}

/** A number in a string, as from the environment, counts as that number. */
export function checkedTtl(ttlMs: unknown): number {
  const ms = typeof ttlMs === "string" ? Number(ttlMs) : ttlMs;
  if (typeof ms !== "number" || !(ms > 0 && ms <= MAX_TTL_MS)) {
    throw new WaypointError("INVALID", `ttlMs is ${String(ttlMs)}; it must be a positive number, at most 1,000 years, or left out for no expiry`);
  }
  return ms;
}

function sizeOf(what: string, text: unknown, limit: number): number {
  if (typeof text !== "string" && !Buffer.isBuffer(text)) throw new WaypointError("INVALID", `a ${what} must be a string or a Buffer, not ${typeof text}`);
  const bytes = Buffer.byteLength(text);
  if (bytes > limit) throw new WaypointError("INVALID", `a ${what} of ${bytes} bytes is over the limit of ${limit}`);
  return bytes;
}
