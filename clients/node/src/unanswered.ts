// A write that has no answer may yet land, and must then lose to its session's later writes, in any service. So the
// session's time moves to that write's version, as a reply would have moved it. The client joins a token that has that
// time and no past. A session with no token of the cluster has no time to move: its write's version is just the ID.
import type { Session } from "./session.js";
import { eraOf, seal, unseal } from "./token.js";

/** How far servers put a write's version above its token's time, if its ID is older. */
const ABOVE_TOKEN = 2n;
const FORMATS = [0x01, 0x02, 0x75, 0x76];
const NO_PAST = Buffer.alloc(2);

const timeOf = (body: Buffer) => body.readBigUInt64LE(4) >> 8n;

/** @param mark Picks the write's cluster, where a session may have several. */
export function passWrite(session: Session, sent: readonly string[], idMicros: number, mark?: string): void {
  const isOwn = (body: Buffer) => mark === undefined || body.readUInt32LE(1) === parseInt(mark.slice(5, 13), 16);
  const bodies = sent.flatMap((token) => unseal(token) ?? []).filter((body) => FORMATS.includes(body[0]!) && isOwn(body));
  const [first] = bodies;
  if (!first) return;
  const tokenAt = (time: bigint) => {
    const header = Buffer.alloc(12, 1);
    header.writeBigUInt64LE(time << 8n, 4);
    first.copy(header, 1, 1, 5);
    return seal(Buffer.concat([header, eraOf(first), NO_PAST]));
  };
  const times = bodies.map(timeOf);
  const version = times.reduce((latest, time) => (time + ABOVE_TOKEN > latest ? time + ABOVE_TOKEN : latest), BigInt(idMicros));
  session.advance(times.map(tokenAt), tokenAt(version));
}
