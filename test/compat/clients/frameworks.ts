// Uses connect-redis or keyv, as they come, on the server at HOST:PORT.
import assert from "node:assert/strict";
import KeyvRedis from "@keyv/redis";
import { RedisStore } from "connect-redis";
import Keyv from "keyv";
import { createClient } from "redis";

const [library, addr = ""] = process.argv.slice(2);
const url = `redis://${addr}`;
const client = await createClient({ url }).connect();
if (library === "connect-redis") {
  const store = new RedisStore({ client });
  const lasting = (seconds: number) => ({ cookie: { originalMaxAge: seconds * 1000, expires: new Date(Date.now() + seconds * 1000) } });
  await store.set("ada", lasting(60));
  await store.touch("ada", lasting(3600));
  assert.ok((await client.ttl("sess:ada")) > 3500, "an active session is extended");
  assert.equal((await store.get("ada")).cookie.originalMaxAge, 60_000);
  assert.equal(await store.length(), 1);
  await store.destroy("ada");
  await store.touch("ada", lasting(3600));
  assert.equal(await store.get("ada"), null);
} else {
  const keyv = new Keyv({ store: new KeyvRedis(url), namespace: "keyv", throwOnErrors: true });
  await keyv.set("a", 1, 60_000);
  await keyv.setMany([{ key: "b", value: 2 }, { key: "c", value: 3, ttl: 60_000 }]);
  assert.deepEqual(await keyv.getMany(["a", "b", "c", "d"]), [1, 2, 3, undefined]);
  assert.deepEqual(await keyv.hasMany(["b", "d"]), [true, false]);
  assert.equal(await keyv.deleteMany(["a", "b"]), true);
  assert.deepEqual(await keyv.getMany(["a", "b", "c"]), [undefined, undefined, 3]);
  await keyv.clear();
  assert.equal(await keyv.has("c"), false);
  await keyv.disconnect();
}
await client.close();
console.log("ok");
