import { randomBytes } from "node:crypto";

// A group's key holds its generation: "<unix microseconds>-<16 hex digits>:". A row of the group is stored behind
// that, and is a miss under any other. A generation is only ever made by a fill, so it survives only if its miss
// saw every invalidation. Its time is one by which those had been made.

export const GROUP_PREFIX = "waypoint:group:";

export const groupKey = (group: string): string => GROUP_PREFIX + group;

export const newGeneration = (atMs: number): Buffer => Buffer.from(`${Math.floor(1000 * atMs)}-${randomBytes(8).toString("hex")}:`);

export function beganMs(generation: Buffer): number {
  const micros = /^(\d+)-/.exec(String(generation))?.[1];
  return micros ? Number(micros) / 1000 : Infinity;
}
