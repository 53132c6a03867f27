/** Carries a session in the requests of the JDK's HTTP client. */
package io.github.waypointcache.http;
