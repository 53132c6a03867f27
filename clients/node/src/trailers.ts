// undici 6 publishes no trailers of HTTP/2. But it publishes their lack from the stream's "end", so they are kept for that moment.
import http2, { type IncomingHttpHeaders } from "node:http2";

let ending: { name: unknown; trailers: IncomingHttpHeaders } | undefined;

/** The trailers of the stream that is just ending, if its request had this name. */
export const trailersOfEnding = (name: string): IncomingHttpHeaders => (ending?.name === name ? ending.trailers : {});

/** Follows the requests that have a name in this header. */
export function watchTrailers(header: string): void {
  const connect = http2.connect;
  http2.connect = new Proxy(connect, {
    apply(_, self, args: Parameters<typeof connect>) {
      const connection = connect.apply(self, args);
      const request = connection.request.bind(connection);
      connection.request = (headers, ...others) => {
        const [stream, name] = [request(headers, ...others), headers?.[header]];
        if (name === undefined) return stream;
        let trailers = {};
        stream.once("trailers", (fields) => (trailers = fields));
        return stream.once("end", () => {
          ending = { name, trailers };
          process.nextTick(() => (ending = undefined));
        });
      };
      return connection;
    },
  });
}
