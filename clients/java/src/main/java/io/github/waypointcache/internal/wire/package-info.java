/** The bytes of commands and replies. It is not part of the API. */
package io.github.waypointcache.internal.wire;
