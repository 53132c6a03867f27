export { type Change, Client, type Options, type PageOptions, type RevisionOptions, type RowOptions, type Stats, type WriteOptions } from "./client.js";
export { WaypointError } from "./errors.js";
export { FakeClient } from "./fake.js";
export { sessionFetch } from "./fetch.js";
export type { Group, Loaded, Revision, Source } from "./load.js";
export { middleware, type MiddlewareOptions } from "./middleware.js";
export { HEADER, type MessageHeaders, Session } from "./session.js";
export { type Call, spans, type Tracer } from "./trace.js";
export type { Row, Warmed, WarmOptions } from "./warm.js";
