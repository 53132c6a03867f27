// Package server answers clients in the Redis protocol, RESP2 and RESP3.
//
// Each connection has one goroutine, which reads and parses. Most handlers do not answer
// their command: they put it with its neighbours in the pipeline, and such a run starts
// when the input at hand ends, or a command comes that cannot join it.
//
//   - WP.* reads of the node's own shards are answered on that goroutine.
//   - Other WP.* commands go to the host as requests, and run concurrently. Whichever
//     goroutine finishes them writes the replies, in order.
//   - Plain commands share the connection's session, so its goroutine waits for each run.
//
// # Where things are
//
// Start at conn.handle, which takes the socket's input, and the table in commands.go.
//
//	WP.* commands            causal, localread, atomic, fill, ticket, messageid, barrier, dump
//	watches                  listen
//	channels and tracking    publish, subscribe, tracking; audience and ear for their pushes
//	plain commands           plain, plaintoken, expire, multi, writeplan, scan; held, heldreads and heldwrites for runs
//	decisions, other types   onekey, helddecisions, decidedmulti, scripts, djangoincr, homes
//	commands without keys    handshake, cluster, info, describe, slowlog, clientlist, region
//	to the host and back     backend, request, form, submit, deliver; timing counts them
//	who may do what          access, scopes
//	arguments and errors     args, refusals, failures, cutoff, drained
//	limits and overload      budget, input, overload, watch, workspace, maxclients, turns, vain, crowdline, bulk, tunables
//	room for what is large   large, outcomes, decidedroom
//	writes without an ID     arrival, resend, resentpipeline, resentread, writeorder
package server
