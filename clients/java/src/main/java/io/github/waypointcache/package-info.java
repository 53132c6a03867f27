/**
 * A client for Waypoint, the cache that keeps a task's view causally consistent from service to service.
 *
 * <p>Make one {@link io.github.waypointcache.WaypointClient} for a process, and one
 * {@link io.github.waypointcache.Session} for each task. This package needs nothing but the JDK. Those below it carry
 * sessions over HTTP and gRPC, and each needs only the library that it is named for.
 */
package io.github.waypointcache;
