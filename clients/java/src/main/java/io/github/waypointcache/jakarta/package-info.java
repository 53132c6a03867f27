/** Carries a session through a servlet container of the {@code jakarta.servlet} API. */
package io.github.waypointcache.jakarta;
