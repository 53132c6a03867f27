// What each command's reply looks like. One of another shape shows that its connection is out of step.
import type { Argument, Reply } from "./resp.js";

/** Tells whether a reply, other than a refusal, can be a command's. */
export type Shape = (reply: Reply) => boolean;

const isStatus: Shape = (reply) => typeof reply === "string";
const isToken: Shape = (reply) => Buffer.isBuffer(reply) && /^[\w.-]+$/.test(reply.toString("latin1"));

function isList(length: number, reply: Reply): reply is Reply[] {
  return Array.isArray(reply) && reply.length === length && reply.every((value) => value === null || Buffer.isBuffer(value));
}

function read(length: number): Shape {
  return (reply) => isList(length, reply) && isToken(reply[0]!);
}

export function shapeOf(words: readonly Argument[]): Shape {
  switch (words[0]) {
    case "WP.SET":
    case "WP.DEL":
    case "WP.ATOMIC":
    case "WP.FILL":
    case "WP.MERGE":
    case "WP.SYNC":
    case "WP.PIN":
      return isToken;
    case "WP.STAMP":
      return read(2);
    case "WP.GET":
    case "WP.MGET":
    case "WP.ROWS":
      return read(words.length - 1);
    case "WP.LOAD":
      return read(3);
    case "WP.DO":
    case "WP.READ":
      return (reply) => Array.isArray(reply) && reply.length === 2 && isToken(reply[0]!);
    case "TIME":
      return (reply) => isList(2, reply);
    case "CLUSTER":
      return (reply) => Array.isArray(reply) && reply.every(Array.isArray);
    case "PING":
    case "AUTH":
    case "WP.UNORDERED":
    case "WP.WAITS":
      return isStatus;
    default:
      return (reply) => reply !== "PONG";
  }
}
