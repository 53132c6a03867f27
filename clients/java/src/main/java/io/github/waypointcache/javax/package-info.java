// Made by copy-to-javax from jakarta/package-info.java, which is the one to edit.
/** Carries a session through a servlet container of the {@code javax.servlet} API. */
package io.github.waypointcache.javax;
