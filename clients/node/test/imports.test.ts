import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";

test("no module imports itself in a circle, even for types", () => {
  const source = new URL("../../src/", import.meta.url);
  const importsOf = (file: string) => [...readFileSync(new URL(file, source), "utf8").matchAll(/ from "\.\/(\w+)\.js"/g)].map(([, name]) => `${name}.ts`);
  const done = new Set<string>();
  const visit = (file: string, path: string[]): void => {
    assert.ok(!path.includes(file), [...path, file].join(" > "));
    if (!done.has(file)) for (const next of importsOf(file)) visit(next, [...path, file]);
    done.add(file);
  };
  assert.ok(importsOf("client.ts").includes("session.ts"));
  for (const file of readdirSync(source)) visit(file, []);
});
