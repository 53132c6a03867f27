// A WebSocket's server writes its response straight to the socket, and then its messages. That is a stream like any other.
import type { Duplex } from "node:stream";
import type { Browser } from "./cookie.js";
import { around, Gate, isChunk } from "./gate.js";
import { Outlet } from "./outlet.js";
import { bytesOf } from "./response.js";
import { HEADER, type Session } from "./session.js";

const STATUS_LINE = /^HTTP\/1\.1 101\b.*\r\n/;
const RELAYED = new RegExp(`^${HEADER}: *(.*)$`, "gim");

/** Puts the token into the response that switches protocols, if one comes, and covers all that follows it. */
export function switchWithToken(socket: Duplex, session: Session, browser?: Browser): void {
  const gate = new Gate(socket);
  let begun = false;
  around(socket, "write", (write, args) => {
    if (begun || !isChunk(args[0])) return write();
    begun = true;
    const head = Buffer.from(bytesOf(args[0], args[1])).toString("latin1");
    if (!STATUS_LINE.test(head)) return write();
    for (const [, token] of head.split("\r\n\r\n")[0]!.matchAll(RELAYED)) session.relay(token!);
    const { marks } = (gate.outlet = new Outlet(session));
    const fields = [`${HEADER}: ${session.exportToCaller(marks)}`, ...(browser?.cookies({}, marks) ?? []).map((cookie) => `set-cookie: ${cookie}`)];
    args[0] = Buffer.from(head.replace(STATUS_LINE, (line) => `${line}${fields.join("\r\n")}\r\n`), "latin1");
    return write();
  });
}
