/** A session's text, by the rules of docs/reference/writing-a-client.md. It is not part of the API. */
package io.github.waypointcache.internal.token;
