// @ts-check
// The payment service: it charges the fare that its cache server shows, and notes the charge.
// Usage: node payment.mjs CACHE_ADDR. It prints its URL, and runs until its input closes.
import { createServer } from "node:http";
import { Client, middleware } from "../../../clients/node/dist/src/index.js"; // @waypoint-cache/client

const client = await Client.connect({ addrs: process.argv.slice(2) });
const carryToken = middleware({ cache: client });

/**
 * @param {import("../../../clients/node/dist/src/index.js").Handle} cache
 * @param {string} booking
 */
async function charge(cache, booking) {
  const fare = await cache.get(`fare:${booking}`);
  if (!fare) throw new Error(`booking ${booking} has no fare`);
  await cache.set(`charge:${booking}`, fare, { ttlMs: 3_600_000 });
  return fare;
}

const server = createServer((request, response) =>
  carryToken(request, response, () => {
    const booking = /^\/charge\/([\w-]+)$/.exec(request.url ?? "")?.[1];
    response.setHeader("content-type", "text/plain");
    if (request.method !== "POST" || !booking) return void response.writeHead(404).end();
    charge(request.cache, booking).then(
      (amount) => response.end(amount),
      (error) => response.writeHead(500).end(String(error)),
    );
  }),
);
server.listen(0, "127.0.0.1", () => {
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  console.log(`http://127.0.0.1:${port}`);
});
process.stdin.resume().on("end", () => process.exit());
