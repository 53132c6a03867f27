const BYTES_PER_MS = 1 << 10;
/** For how long the rate may be drawn on in advance. */
const AHEAD_MS = 250;
export const ASK_AGAIN_MS = 5;

/**
 * Limits the extra copies of large commands. A slow link looks like silence, and copies would take it from the commands
 * that are still on their way. So copies draw on a small rate. One that is answered first, or fails, shows that the link
 * had room, and gives its share back.
 */
export class Ration {
  #usedUntil = -Infinity;

  hasRoom(now: number): boolean {
    return this.#usedUntil < now + AHEAD_MS;
  }

  take(bytes: number, now: number): void {
    this.#usedUntil = Math.max(this.#usedUntil, now) + bytes / BYTES_PER_MS;
  }

  giveBack(bytes: number): void {
    this.#usedUntil -= bytes / BYTES_PER_MS;
  }
}

/** Later copies often go back to the silent server, so they must not use up the ration of others' second copies. */
export class Rations {
  readonly #second = new Ration();
  readonly #later = new Ration();

  /** The one for a command that has so many copies on their way. */
  after(copies: number): Ration {
    return copies === 1 ? this.#second : this.#later;
  }
}
