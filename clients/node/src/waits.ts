import { Command, type Redis } from "ioredis";
import type { Argument } from "./server.js";

/** Told how long the attempt that succeeded waited for its token. */
export type OnWait = (ms: number) => void;

const WAITED = "WAITED ";

/** Sends WP.WAITS at each connect and reconnect. Every WP. command on the connection must then go by `callTimed`. */
export function askForWaits(connection: Redis): void {
  // If the connection is lost, its commands report that, and the next one asks again.
  connection.on("ready", () => void connection.call("WP.WAITS").catch(() => {}));
}

/**
 * `callBuffer` for a command whose reply may follow a line "+WAITED microseconds".
 *
 * ioredis takes that line for the reply, and drops the command from its queue. So the command goes back to the head
 * of the queue before the next line is parsed, as ioredis's own SUBSCRIBE does. A lost connection fails it there.
 */
export async function callTimed(connection: Redis, name: string, args: Argument[], onWait: OnWait): Promise<unknown> {
  const command = new Command(name, args);
  const settle = command.resolve;
  let micros = 0;
  command.resolve = (reply: unknown) => {
    // ioredis does not tell a status from a string. The only string that is a whole reply here is a token, which has no space.
    if (!Buffer.isBuffer(reply) || reply.toString("latin1", 0, WAITED.length) !== WAITED) return settle(reply);
    micros = Number(reply.toString("latin1", WAITED.length));
    connection.commandQueue.unshift({ command, stream: connection.stream, select: 0 });
  };
  const reply: unknown = await connection.sendCommand(command);
  onWait(micros / 1000);
  return reply;
}
