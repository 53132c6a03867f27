import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import type { TestContext } from "node:test";
import { Decoder, encode } from "../src/resp.js";

/** The server echoes this in place of a scripted reply, which so keeps its place in line. */
const PLACEHOLDER = "scripted by the relay";

/**
 * Starts a relay to a server, and returns its address. It hides the map. `script` may answer a command in the server's
 * place, and an answer that is only a wait hangs up.
 */
export async function relayTo(t: TestContext, addr: string, script: (name: string) => string | undefined): Promise<string> {
  const relay = createServer({ noDelay: true }, (socket) => {
    const server = connect(Number(addr.split(":")[1]), "127.0.0.1").setNoDelay().on("error", () => {});
    const [commands, answers] = [new Decoder(), [] as string[]];
    socket.on("error", () => {}).on("close", () => server.destroy());
    socket.on("data", (data) => {
      for (const words of commands.feed(data) as Buffer[][]) {
        const answer = String(words[0]) === "CLUSTER" ? "*0\r\n" : script(String(words[0]));
        if (answer) answers.push(answer);
        server.write(encode(answer ? ["ECHO", PLACEHOLDER] : words));
      }
    });
    server.on("data", (data) => {
      for (const [i, part] of data.toString("latin1").split(`$${PLACEHOLDER.length}\r\n${PLACEHOLDER}\r\n`).entries()) {
        const answer = i > 0 ? answers.shift()! : "";
        if (/^\+WAITED \d+\r\n$/.test(answer)) socket.end(answer);
        else socket.write(answer + part, "latin1");
      }
    });
  }).listen(0, "127.0.0.1");
  await once(relay, "listening");
  t.after(() => relay.close());
  return `127.0.0.1:${(relay.address() as AddressInfo).port}`;
}
