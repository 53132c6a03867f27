import assert from "node:assert/strict";
import { test } from "node:test";
import { WaypointError } from "../src/index.js";
import { Decoder, encode } from "../src/resp.js";

test("replies are the same however the stream is cut", () => {
  const stream = Buffer.from("+OK\r\n*4\r\n$4\r\na\r\nb\r\n$-1\r\n*1\r\n:-7\r\n*0\r\n-OOM is full\r\n$0\r\n\r\n*-1\r\n");
  const want = ["OK", [Buffer.from("a\r\nb"), null, [-7], []], new WaypointError("OOM", "is full"), Buffer.alloc(0), null];
  for (let size = 1; size <= stream.length; size++) {
    const [decoder, got] = [new Decoder(), [] as unknown[]];
    for (let at = 0; at < stream.length; at += size) got.push(...decoder.feed(stream.subarray(at, at + size)));
    assert.deepEqual(got, want);
  }
});

test("what is not RESP is refused", () => {
  for (const text of [
    ...["HTTP/1.1 400 Bad Request\r\n", "\r\n", "+OK\n", "+".repeat(3 << 20), "*1\r\n".repeat(100_000)],
    ...["$many\r\n", "$\r\n", "$0x1\r\na\r\n", "$0_1\r\na\r\n", "$-2\r\n", "*-2\r\n", ":1.5\r\n"],
    ...["$1\r\n399", "$99999999999\r\n", "*99999999999\r\n"],
  ]) {
    assert.throws(() => new Decoder().feed(Buffer.from(text)), /not RESP/, JSON.stringify(text.slice(0, 20)));
  }
});

test("the largest reply comes whole from small chunks", () => {
  const values = Array.from({ length: 16 }, (_, i) => Buffer.alloc(4 << 20, `${i}\r\n`));
  const [stream, decoder, got] = [encode(values) as Buffer, new Decoder(), [] as unknown[]];
  for (let at = 0; at < stream.length; at += 1399) got.push(...decoder.feed(stream.subarray(at, at + 1399)));
  assert.deepEqual(got, [values]);
});

test("a command counts bytes, and keeps its own copy of them", () => {
  const value = Buffer.from("old");
  const command = encode(["é", value, 12]);
  value.write("new");
  assert.equal(String(command), "*3\r\n$2\r\né\r\n$3\r\nold\r\n$2\r\n12\r\n");
});
