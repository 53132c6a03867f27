// The rule for leaving a slow server, in made-up time. Conformance has the story for real servers.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Lags } from "../src/lags.js";

/** A caller of a first server and its witness, once a millisecond. It gives the first's share of a second's calls. */
function caller(): (firstMs: number, witnessMs: number) => number {
  const [first, witness] = [new Lags(), new Lags()];
  let now = 0;
  return (firstMs, witnessMs) => {
    let kept = 0;
    for (const end = now + 1000; now < end; now++) {
      const leaves = first.inDoubt(now) && first.yieldsTo(witness, now);
      const [server, lagMs] = leaves ? [witness, witnessMs] : [first, firstMs];
      if (server.takeTurn(now)) server.note(lagMs, now);
      kept += Number(!leaves);
    }
    return kept / 1000;
  };
}

test("a server is kept beside one that is only a little quicker", () => {
  const share = caller();
  assert.equal(share(0.1, 0.1), 1);
  assert.ok(share(13, 5) > 0.98);
  assert.ok(share(40, 20) > 0.98);
});

test("a server is left for a much quicker one, until it recovers", () => {
  const share = caller();
  share(0.1, 0.1);
  share(2, 0.1);
  assert.ok(share(2, 0.1) <= 0.1);
  share(0.1, 0.1);
  assert.equal(share(0.1, 0.1), 1);
});
