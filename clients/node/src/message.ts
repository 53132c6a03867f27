import { clusterNow } from "./clock.js";
import type { Write } from "./delivery.js";
import { WaypointError } from "./errors.js";
import { copiesOf, fieldsOf, HEADER, type MessageHeaders, Session } from "./session.js";

/** The name of the stamp that `messageHeaders` gives a message. */
export const MESSAGE_HEADER = "waypoint-message";

const MAX_STEP = 999;
/** Half of the counts that servers tell apart. */
const RECOUNT_AFTER = 64;
/** The furthest that a stamp dates a message after the queue's timestamp. */
const STAMP_REACH_MS = 2000;

/** A stamp's time orders messages, unless their token is ahead of it. Their session's count then does, among those of one token. */
const counts = new WeakMap<Session, { count: number; token: string; time: number; until: number }>();
let stampedAt = 0;

/** Cluster time in microseconds, and later at each call. @internal */
export const nextStamp = (): number => (stampedAt = Math.max(stampedAt + 1, Math.floor(1000 * clusterNow())));

/** What the session's next write must follow, or lose to its last message, whose stamp may be by another cluster's clock. @internal */
export const lastSent = (session: Session): Write["after"] => counts.get(session);

/** The headers for an outgoing message: the session's token, and a stamp that tells the message from its others. Call it for each message. */
export function messageHeaders(session: Session = Session.current()): Record<string, string> {
  const token = session.export();
  const last = counts.get(session) ?? { count: 0, token };
  const count = last.count >= RECOUNT_AFTER && token !== last.token ? 1 : last.count + 1;
  const stamp = nextStamp();
  counts.set(session, { count, token, time: (stamp + 1) / 1000, until: performance.now() + STAMP_REACH_MS });
  return { [HEADER]: token, [MESSAGE_HEADER]: `${stamp}-${count}` };
}

/**
 * A write's ID that comes from a queue's message, so that a redelivery makes the same write and undoes nothing.
 *
 * Such a write counts as made when the message was sent. It beats every write that the sender knew of, and loses to
 * every later write of its key. The ID is good for 60 s after `sent`, and the write's TTL counts from then. Once
 * either has run out, the write fails with BADID.
 *
 * It never loses silently to a write that the session knows of: it fails with STALE and changes no value. Only a later
 * step of the same message makes it a no-op that succeeds.
 *
 * Send the message with `messageHeaders`. Without its stamp, a time in whole milliseconds may be another message's too.
 * A later step that the session knows of then gives STALE as well, and a redelivered delete drops what was filled since.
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
    const fields = fieldsOf(headers);
    const stamp = copiesOf(MESSAGE_HEADER, fields).sort().at(-1);
    if (stamp !== undefined && !/^[1-9]\d{0,17}-\d{1,18}$/.test(stamp)) throw new WaypointError("INVALID", `the ${MESSAGE_HEADER} header is damaged`);
    this.text = `${micros}+${step}${stamp ? `:${stamp}` : ""}@${Session.fromHeaders(fields).export()}`;
  }
}
