/**
 * Gets a call to a node and its answer back. It is not part of the API.
 *
 * <p>One thread, the {@code Loop}'s, owns everything here but {@code Task}, so little needs a lock, and that thread
 * runs no code of the application's. A {@code Call} keeps the session's rules, its {@code Delivery} sends copies until
 * one is answered, the {@code Region} picks a {@code Node} for each, and a {@code Connection} pipelines them. Times
 * and spans are in microseconds.
 */
package io.github.waypointcache.internal.net;
