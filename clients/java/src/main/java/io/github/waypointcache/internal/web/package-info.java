/** What the adapters for servlets and Spring share. It is not part of the API. */
package io.github.waypointcache.internal.web;
