import { WaypointError } from "./errors.js";
import { type MessageHeaders, Session } from "./session.js";

const MAX_STEP = 999;

/**
 * A write's ID that comes from a queue's message, so that a redelivery makes the same write and undoes nothing.
 *
 * Such a write counts as made when the message was sent. It beats every write that the sender knew of, and loses to
 * every later write of its key. The ID is good for 60 s after `sent`, and the write's TTL counts from then. Once
 * either has run out, the write fails with BADID.
 *
 * It never loses silently to a write that the session knows of: it fails with STALE and writes nothing. Only a later
 * step of the same message makes it a no-op that succeeds.
 */
export class MessageId {
  readonly text: string;

  /**
   * @param sent The message's own timestamp, the same in every delivery. A number is in Unix milliseconds.
   * @param step From 0 to 999. Of the writes that one message makes to a key, the highest wins.
   */
  constructor(headers: MessageHeaders, sent: Date | number, step: number) {
    const micros = Math.round(1000 * Number(sent));
    if (!Number.isSafeInteger(micros) || micros <= 0 || !Number.isInteger(step) || step < 0 || step > MAX_STEP) {
      throw new WaypointError("INVALID", `a message's ID needs its time, and a step from 0 to ${MAX_STEP}; got ${sent} and ${step}`);
    }
    this.text = `${micros}+${step}@${Session.fromHeaders(headers).export()}`;
  }
}
