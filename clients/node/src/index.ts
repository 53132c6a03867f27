export { Client, type Options, type Stats, type WriteOptions } from "./client.js";
export { WaypointError } from "./errors.js";
export { middleware, sessionFetch, type MiddlewareOptions } from "./http.js";
export { HEADER, Session } from "./session.js";
