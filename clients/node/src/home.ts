import type { Backend } from "./region.js";

/** How many clusters a session may use. */
export const MAX_CLUSTERS = 4;

/** A client through which streams are pinned. */
export interface Home {
  readonly region: Backend;
  readonly severalClusters: boolean;
}

/** Those of the process's open clients, the oldest first. */
export const openHomes = new Set<Home>();
