/** Carries a session over gRPC, in the metadata of each call, and back in its header and trailer. */
package io.github.waypointcache.grpc;
