import { WaypointError } from "./errors.js";
import { copiesOf, fieldsOf, HEADER, type MessageHeaders, Session } from "./session.js";

/** The name of the stamp that a handle's `messageHeaders` gives a message. */
export const MESSAGE_HEADER = "waypoint-message";

const MAX_STEP = 999;
/** Stands in for a stamp that could not be had. It voids those that were copied from other messages: all, or up to its time. */
const NO_STAMP = /^none(?:-(\d{1,18}))?$/;
const STAMP_BYTES = 24;

/** The time of the first stamp, after its "m" and its cluster. */
function timeOf(stamps: string): number {
  const voided = NO_STAMP.exec(stamps);
  if (voided) return Number(voided[1] ?? Number.MAX_VALUE) + 0.5;
  const body = Buffer.from(stamps.split(".")[0]!.slice(1), "base64url");
  return body.length === STAMP_BYTES ? Number(body.readBigUInt64LE(4)) : 0;
}

/** Picks the message's own from the copies of its header. The others came with earlier messages. */
const latestStamp = (copies: string[]) => copies.sort((a, b) => timeOf(a) - timeOf(b)).at(-1);

/** The header for a message that only carries the session. It needs no cache. A handle's `messageHeaders` adds the stamp for a `MessageId`. */
export const messageHeaders = (session: Session = Session.current()): Record<string, string> => ({ [HEADER]: session.export() });

/**
 * A write's ID that comes from a queue's message, so that a redelivery makes the same write and undoes nothing.
 *
 * Such a write counts as made when the message was stamped. It beats every write that the sender knew of, and loses to
 * every later write of its key. The ID is good for 60 s after that, and the write's TTL counts from then. Once
 * either has run out, the write fails with BADID.
 *
 * It never loses silently to a write that the session knows of: it fails with STALE and changes no value. Only a later
 * step of the same message makes it a no-op that succeeds.
 */
export class MessageId {
  readonly text: string;

  /** @param step From 0 to 999. Of the writes that one message makes to a key, the highest wins. */
  constructor(headers: MessageHeaders, step: number) {
    if (!Number.isInteger(step) || step < 0 || step > MAX_STEP) {
      throw new WaypointError("INVALID", `the step is ${step}; call new MessageId(headers, step) with a step from 0 to ${MAX_STEP}, and no timestamp`);
    }
    const stamp = latestStamp(copiesOf(MESSAGE_HEADER, fieldsOf(headers)));
    if (stamp === undefined || NO_STAMP.test(stamp)) throw new WaypointError("BADID", "the message has no stamp; send it with the headers from `await cache.messageHeaders()`");
    if (!/^[\w.-]{1,200}$/.test(stamp)) throw new WaypointError("INVALID", `the ${MESSAGE_HEADER} header is damaged`);
    this.text = `${stamp}+${step}`;
  }
}
