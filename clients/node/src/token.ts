// A token's text is parts joined with dots. Only a server reads those that it has issued; see docs/reference/writing-a-client.md.
import { isSealed } from "./checksum.js";

export const NEW = "new";
/** Joined to a response's token once servers have refused the session for good. */
export const BROKEN = "broken";
/** A proxy joins repeated headers with commas. */
export const SEPARATOR = /\.|, ?/;

/** A mark stands for the writes that a region has acknowledged by the time of a WP.SYNC. This one names every region. */
export const EVERYWHERE = "open";
/** Ends the token in the header that a handler sees. */
export const COPY_MARK = `.${EVERYWHERE}.${NEW}`;
export const MAX_MARKS = 64;

export const isMark = (part: string): boolean => /^open(-[\w-]{10,45})?$/.test(part);
/** Servers write "open-but-" for what is left of EVERYWHERE once some clusters have resolved it. */
export const isRegionMark = (part: string): boolean => isMark(part) && /^open-(?!but-)/.test(part);
export const hasTooManyMarks = (parts: string[]): boolean => parts.length > MAX_MARKS && new Set(parts.filter(isMark)).size > MAX_MARKS;
export const clusterOf = (mark: string): string => mark.slice(0, 13);
/** Whether a mark stands for any writes of the cluster that issued `own`. */
export function namesClusterOf(mark: string, own: string): boolean {
  if (isRegionMark(mark)) return clusterOf(mark) === clusterOf(own);
  return !mark.slice("open-but-".length).match(/.{8}/g)?.includes(own.slice(5, 13));
}
export const withoutCopyMarks = (header: string): string => header.replace(/\.open\.new(?=,|$)/g, "");

export const joined = (tokens: readonly string[], marks: Iterable<string> = []): string => [tokens.join(".") || NEW, ...marks].join(".");

/** The sign of a fallback to the database. */
export const isBypass = (part: string): boolean => /^db-(?!0{16})[\da-f]{16}$/.test(part);

const UNANSWERED = /^w-(\d{1,16})-([1-9]\d{0,4})(?:-([\da-f]{8}))?$/;
const MAX_UNANSWERED = 16_383;

/** Stands for writes that may land until a time in microseconds. Their longest chain has `count` of them. */
export const unansweredPart = (until: number, count: number, cluster: string | undefined): string =>
  `w-${until}-${Math.min(count, MAX_UNANSWERED)}${cluster ? `-${cluster}` : ""}`;

/** Those of the parts that may stand for such writes of a cluster, and what they come to. */
export function unansweredIn(tokens: readonly string[], cluster: string | undefined): { parts: string[]; until: number; count: number } {
  const all = { parts: [] as string[], until: 0, count: 0 };
  for (const token of tokens) {
    const [part, until, count, named = cluster] = UNANSWERED.exec(token) ?? [];
    if (!part || (cluster !== undefined && named !== cluster)) continue;
    all.parts.push(part);
    [all.until, all.count] = [Math.max(all.until, Number(until)), Math.max(all.count, Number(count))];
  }
  return all;
}

/** Whether a part has the shape of those that servers issue. */
const isIssued = (part: string): boolean => /^[\w-]{22,}$/.test(part) && !UNANSWERED.test(part);

/** Whether each part is undamaged. Only a server can tell whether it is any good. */
export function isWhole(text: string): boolean {
  const parts = text.split(SEPARATOR);
  return !hasTooManyMarks(parts) && parts.every((part) => part === NEW || part === BROKEN || isBypass(part) || isMark(part) || UNANSWERED.test(part) || (isIssued(part) && isSealed(part)));
}

/** Whether its session may have written or read a value that only the cache has. Servers begin any other with "r". */
export const hasValues = (part: string): boolean => isIssued(part) && !part.startsWith("r");

/** What a client knows of its cluster: its name in marks, and any token that it has issued. */
export interface Issuer {
  readonly cluster?: string | undefined;
  readonly sample?: string | undefined;
}

/** Whether a part may have a past in a cluster. All the tokens of one have the same third to sixth characters. */
export function isOfCluster(part: string, { cluster, sample }: Issuer): boolean {
  if (UNANSWERED.test(part)) return unansweredIn([part], cluster).parts.length > 0;
  return sample === undefined || !isIssued(part) || part.slice(2, 6) === sample.slice(2, 6);
}

/** Whether a part may have a fallback to the database that no server has given a time. */
export const mayBeUndated = (part: string): boolean => part.startsWith("d");

/** Joins tokens for a command. `among` tells a server that some may be other clusters', which it is to return. */
export function forServer(tokens: readonly string[], among = true): string {
  return (among || tokens.length === 0 ? [NEW, ...tokens] : tokens).join(".");
}
