/** Puts Spring's cache annotations on Waypoint, and carries a session in the requests of its HTTP clients. */
package io.github.waypointcache.spring;
