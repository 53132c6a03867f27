import dns, { type LookupAddress } from "node:dns";
import type { LookupFunction } from "node:net";

/**
 * Looks one server's name up for all its connections. A connection is given up long before a slow name server answers, so
 * a lookup outlives it, and the last answer stands while the next is sought.
 */
export function resolver(): LookupFunction {
  let last: LookupAddress[] | undefined;
  let underWay: Promise<LookupAddress[]> | undefined;
  return (host, options, done) => {
    underWay ??= dns.promises
      .lookup(host, { ...options, all: true })
      .then((addresses) => (last = addresses))
      .finally(() => (underWay = undefined));
    Promise.race(last ? [last, underWay] : [underWay]).then(
      (addresses) => (options.all ? done(null, addresses) : done(null, addresses[0]!.address, addresses[0]!.family)),
      (error: NodeJS.ErrnoException) => done(error, []),
    );
  };
}
