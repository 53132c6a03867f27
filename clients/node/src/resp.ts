// The wire format, RESP2, with no I/O.
import { WaypointError } from "./errors.js";

export type Argument = string | number | Buffer;
/** A string is a status, such as OK. Tokens and values are Buffers. An integer is a bigint only if a number cannot hold it. */
export type Reply = Buffer | string | number | bigint | null | WaypointError | Reply[];

/** A script's status or error may have 2 MiB. */
const MAX_LINE = 3 << 20;
/** No read returns more. */
const MAX_LENGTH = 64 << 20;
const MAX_DEPTH = 16;
const CRLF = "\r\n";
const [MINUS, ZERO] = [45, 48];

/** It copies Buffers, since their owner may change them while an abandoned copy of a write has yet to leave. */
export function encode(words: readonly Argument[]): string | Buffer {
  const parts: Buffer[] = [];
  let text = `*${words.length}${CRLF}`;
  for (const word of words) {
    if (typeof word === "object") {
      parts.push(Buffer.from(`${text}$${word.length}${CRLF}`), word);
      text = CRLF;
    } else {
      text += `$${Buffer.byteLength(String(word))}${CRLF}${word}${CRLF}`;
    }
  }
  return parts.length === 0 ? text : Buffer.concat([...parts, Buffer.from(text)]);
}

/** Turns a stream into replies. */
export class Decoder {
  #chunks: Buffer[] = [];
  /** How many more bytes the value at the head of the chunks needs. */
  #missing = 0;
  /** The arrays that have begun. */
  readonly #arrays: { items: Reply[]; length: number }[] = [];

  /** Returns the replies that `chunk` completes. It throws if the stream is not RESP. */
  feed(chunk: Buffer): Reply[] {
    const replies: Reply[] = [];
    this.#chunks.push(chunk);
    if ((this.#missing -= chunk.length) > 0) return replies;
    const data = this.#chunks.length === 1 ? chunk : Buffer.concat(this.#chunks);
    let at = 0;
    for (let end = data.indexOf(10); end >= 0; end = data.indexOf(10, at)) {
      const kind = String.fromCharCode(data[at]!);
      const counted = kind === "$" || kind === "*";
      const line = counted ? "" : data.toString("utf8", at + 1, end - 1);
      const number = counted ? lengthIn(data, at + 1, end - 1) : integerIn(kind, line);
      const next = end + 1 + (kind === "$" && number >= 0 ? number + CRLF.length : 0);
      if ((this.#missing = next - data.length) > 0) break;
      if (data[end - 1] !== 13 || data[next - 2] !== 13 || data[next - 1] !== 10 || this.#arrays.length > MAX_DEPTH) throw notResp();
      at = next;
      if (kind === "*" && number > 0) this.#arrays.push({ items: [], length: number });
      else if (kind === "*") this.#add(number === 0 ? [] : null, replies);
      else if (kind === "$") this.#add(number < 0 ? null : data.subarray(end + 1, end + 1 + number), replies);
      else if (kind === ":") this.#add(Number.isSafeInteger(number) ? number : BigInt(line), replies);
      else this.#add(kind === "+" ? line : refusal(line), replies);
    }
    this.#chunks = at < data.length ? [data.subarray(at)] : [];
    if (this.#missing <= 0 && data.length - at >= MAX_LINE) throw notResp();
    return replies;
  }

  #add(value: Reply, replies: Reply[]): void {
    for (let array = this.#arrays.at(-1); array; array = this.#arrays.at(-1)) {
      if (array.items.push(value) < array.length) return;
      value = this.#arrays.pop()!.items;
    }
    replies.push(value);
  }
}

const notResp = () => new Error("its reply is not RESP");

/** The length of a string or an array, where -1 stands for none. */
function lengthIn(data: Buffer, from: number, to: number): number {
  if (to === from + 2 && data[from] === MINUS && data[from + 1] === ZERO + 1) return -1;
  let length = from < to ? 0 : NaN;
  for (let at = from; at < to; at++) {
    const digit = data[at]! - ZERO;
    length = digit >= 0 && digit <= 9 ? 10 * length + digit : NaN;
  }
  if (length <= MAX_LENGTH) return length;
  throw notResp();
}

function integerIn(kind: string, line: string): number {
  if (kind === "+" || kind === "-") return 0;
  if (kind === ":" && /^-?\d{1,19}$/.test(line)) return Number(line);
  throw notResp();
}

function refusal(line: string): WaypointError {
  const [code = "ERR", ...words] = line.split(" ");
  return new WaypointError(code, words.join(" "));
}
