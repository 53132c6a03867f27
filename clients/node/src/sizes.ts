import type { Argument, Reply } from "./resp.js";

const LARGE_BYTES = 32 << 10;
const REMEMBERED = 4096;

/** About how many bytes a command's words, or a reply's values, take. */
export function bytesOf(parts: readonly (Argument | Reply)[]): number {
  let bytes = 0;
  for (const part of parts) {
    if (typeof part === "string" || Buffer.isBuffer(part)) bytes += part.length;
    else if (Array.isArray(part)) bytes += bytesOf(part);
  }
  return bytes;
}

/** Whether they would hold up others. */
export const isLarge = (parts: readonly (Argument | Reply)[]): boolean => bytesOf(parts) >= LARGE_BYTES;

/** Remembers which reads have large replies, since a read's size is not known before it is sent. */
export class LargeReads {
  /** A read is known by its command and first key. */
  readonly #reads = new Set<string>();

  expects(name: string, args: readonly Argument[]): boolean {
    return this.#reads.size > 0 && this.#reads.has(`${name} ${args[0]}`);
  }

  note(name: string, args: readonly Argument[], reply: Reply): void {
    if (!Array.isArray(reply)) return;
    if (isLarge(reply)) {
      if (this.#reads.size >= REMEMBERED) this.#reads.clear();
      this.#reads.add(`${name} ${args[0]}`);
    } else if (this.#reads.size > 0) {
      this.#reads.delete(`${name} ${args[0]}`);
    }
  }
}
