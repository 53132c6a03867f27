// What tokens of every format have in common: URL-safe base64 of a body, and of the low half of its XXH64.

export const NEW = "new";
/** Joined to a response's token once servers have refused the session for good. */
export const BROKEN = "broken";
/** A proxy joins repeated headers with commas. */
export const SEPARATOR = /\.|, ?/;

/** A mark stands for the writes that a region has acknowledged by the time of a WP.SYNC. This one names every region. */
export const EVERYWHERE = "open";
/** Ends the token in the header that a handler sees. */
export const COPY_MARK = `.${EVERYWHERE}.${NEW}`;
export const MAX_MARKS = 64;

export const isMark = (part: string): boolean => /^open(-[\w-]{10,45})?$/.test(part);
/** Servers write "open-but-" for what is left of EVERYWHERE once some clusters have resolved it. */
export const isRegionMark = (part: string): boolean => isMark(part) && /^open-(?!but-)/.test(part);
export const hasTooManyMarks = (parts: string[]): boolean => parts.length > MAX_MARKS && new Set(parts.filter(isMark)).size > MAX_MARKS;
export const clusterOf = (mark: string): string => mark.slice(0, 13);
/** Whether a mark stands for any writes of the cluster that issued `own`. */
export function namesClusterOf(mark: string, own: string): boolean {
  if (isRegionMark(mark)) return clusterOf(mark) === clusterOf(own);
  return !mark.slice("open-but-".length).match(/.{8}/g)?.includes(own.slice(5, 13));
}
export const withoutCopyMarks = (header: string): string => header.replace(/\.open\.new(?=,|$)/g, "");

export const joined = (tokens: readonly string[], marks: Iterable<string> = []): string => [tokens.join(".") || NEW, ...marks].join(".");

/** The sign of a fallback to the database. */
const BYPASS = /^db-(?!0{16})[\da-f]{16}$/;
const HEADER_BYTES = 12;
const SUM_BYTES = 4;
const [RESTARTED, BYPASSED] = [0x02, 0x74];
const [TIME_BYTES, AGE_BYTES] = [7, 6];

/** Whether each of the joined tokens is undamaged. Only a server can tell whether it is any good. */
export function isWhole(text: string): boolean {
  const parts = text.split(SEPARATOR);
  return !hasTooManyMarks(parts) && parts.every((part) => part === NEW || part === BROKEN || BYPASS.test(part) || isMark(part) || unseal(part));
}

/**
 * Whether its session may have written or read a value that only the cache has. Servers then pad the varint of the
 * token's era with a zero byte.
 */
export function hasValues(token: string): boolean {
  if (!/^[Ad].{21}/.test(token)) return false;
  return eraOf(Buffer.from(token, "base64url")).subarray(1).at(-1) === 0;
}

/** Whether a token may have a past in that cluster. One that this release cannot read may. */
export const isOfCluster = (token: string, cluster: number): boolean => !/^[Ad].{21}/.test(token) || Buffer.from(token, "base64url").readUInt32LE(1) === cluster;

const pastVarint = (bytes: Buffer, from: number) => bytes.findIndex((byte, i) => i >= from && byte < 0x80) + 1;

/** A part for each of a text's fallbacks to the database that no server has given a time. */
export function undatedBypasses(text: string): string[] {
  return text.split(SEPARATOR).flatMap((part) => {
    if (BYPASS.test(part)) return [part];
    const body = part.startsWith("d") ? Buffer.from(part, "base64url") : undefined;
    const ageAt = body ? pastVarint(body, HEADER_BYTES) : 0;
    if (body?.[ageAt] !== 0 || !unseal(part)) return [];
    const others = body.subarray(HEADER_BYTES, ageAt).reduceRight((sum, byte) => (sum << 7n) | BigInt(byte & 0x7f), 0n);
    return [`db-${wrap(~others).toString(16).padStart(16, "0")}`];
  });
}

/** The varint that follows the header, any bypass and any restart. */
export function eraOf(bytes: Buffer): Buffer {
  let at = bytes[0]! & BYPASSED ? pastVarint(bytes, pastVarint(bytes, HEADER_BYTES)) : HEADER_BYTES;
  if (bytes[0]! & RESTARTED) {
    const regions = (bytes[at + TIME_BYTES] ?? 0).toString(2).replaceAll("0", "").length;
    at += TIME_BYTES + 1 + (regions && regions * AGE_BYTES + TIME_BYTES);
  }
  return bytes.subarray(at, pastVarint(bytes, at));
}

/** Joins tokens for a command. `among` tells a server that some may be other clusters', which it is to return. */
export function forServer(tokens: readonly string[], among = true): string {
  return (among || tokens.length === 0 ? [NEW, ...tokens] : tokens).join(".");
}

export function seal(body: Buffer): string {
  const checksum = Buffer.alloc(8);
  checksum.writeBigUInt64LE(xxh64(body));
  return Buffer.concat([body, checksum.subarray(0, SUM_BYTES)]).toString("base64url");
}

export function unseal(token: string): Buffer | undefined {
  const body = Buffer.from(token, "base64url").subarray(0, -SUM_BYTES);
  return body.length >= HEADER_BYTES && seal(body) === token ? body : undefined;
}

// XXH64 with the seed zero. The libraries for it are compiled, which is much to ask for the checksum of 40 bytes.

const [P1, P2, P3, P4, P5] = [0x9e3779b185ebca87n, 0xc2b2ae3d27d4eb4fn, 0x165667b19e3779f9n, 0x85ebca77c2b2ae63n, 0x27d4eb2f165667c5n];

const wrap = (value: bigint) => BigInt.asUintN(64, value);
const rotate = (value: bigint, bits: bigint) => wrap(value << bits) | (wrap(value) >> (64n - bits));
const round = (lane: bigint, word: bigint) => wrap(rotate(lane + word * P2, 31n) * P1);
const mix = (value: bigint, bits: bigint) => wrap(value) ^ (wrap(value) >> bits);

function xxh64(data: Buffer): bigint {
  let [state, at] = [P5, 0];
  if (data.length >= 32) {
    let lanes = [P1 + P2, P2, 0n, -P1];
    for (; at + 32 <= data.length; at += 32) lanes = lanes.map((lane, i) => round(lane, data.readBigUInt64LE(at + 8 * i)));
    state = [1n, 7n, 12n, 18n].reduce((sum, bits, i) => sum + rotate(lanes[i]!, bits), 0n);
    for (const lane of lanes) state = (state ^ round(0n, lane)) * P1 + P4;
  }
  state += BigInt(data.length);
  for (; at + 8 <= data.length; at += 8) state = rotate(state ^ round(0n, data.readBigUInt64LE(at)), 27n) * P1 + P4;
  for (; at + 4 <= data.length; at += 4) state = rotate(state ^ (BigInt(data.readUInt32LE(at)) * P1), 23n) * P2 + P3;
  for (const byte of data.subarray(at)) state = rotate(state ^ (BigInt(byte) * P5), 11n) * P1;
  return mix(mix(mix(state, 33n) * P2, 29n) * P3, 32n);
}
