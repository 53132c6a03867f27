// Every part that a server issues is URL-safe base64 of a body, and of the low half of its XXH64. That lets middleware
// refuse a damaged one before its handler runs, with no call. The body stays opaque.

const SUM_BYTES = 4;

export function seal(body: Buffer): string {
  const checksum = Buffer.alloc(8);
  checksum.writeBigUInt64LE(xxh64(body));
  return Buffer.concat([body, checksum.subarray(0, SUM_BYTES)]).toString("base64url");
}

export const bodyOf = (part: string): Buffer => Buffer.from(part, "base64url").subarray(0, -SUM_BYTES);

export const isSealed = (part: string): boolean => seal(bodyOf(part)) === part;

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
