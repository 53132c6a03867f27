package server

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/glob"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/version"
	"github.com/waypoint-cache/waypoint/internal/transport/relay"
)

// info answers INFO, with Redis's names for what Redis also has.
func (c *conn) info(args [][]byte) error {
	var text strings.Builder
	section := func(title string, fields ...any) {
		asked := func(arg []byte) bool {
			return is(arg, title) || is(arg, "all") || is(arg, "default") || is(arg, "everything")
		}
		if len(args) > 1 && !slices.ContainsFunc(args[1:], asked) {
			return
		}
		if text.Len() > 0 {
			text.WriteString("\r\n")
		}
		fmt.Fprintf(&text, "# %s\r\n", title)
		for pair := range slices.Chunk(fields, 2) {
			fmt.Fprintf(&text, "%s:%v\r\n", pair[0], pair[1])
		}
	}
	var status node.Status
	var limit int64
	var traffic survey.Traffic
	var relayed relay.Use
	var visibility, replication stamp.Time
	if c.host != nil {
		status, limit = c.host.Status(), c.host.MemoryLimit()
		traffic, relayed = c.server.observer.Traffic(), c.host.RelayUse()
		visibility, replication = status.WorstLags(c.host.Map())
	}
	keys, expiring := 0, 0
	for _, replica := range status.Replicas {
		if mayCountKeys(c.user.Load()) {
			keys, expiring = keys+replica.Keys, expiring+replica.Expiring
		}
	}
	s := c.server
	s.mu.Lock()
	clients, accepted, rejected := len(s.conns), s.accepted, s.rejected
	s.mu.Unlock()
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	seconds := func(t syscall.Timeval) string { return fmt.Sprintf("%.6f", time.Duration(t.Nano()).Seconds()) }

	section("Server", "redis_version", redisVersion, "server_name", "waypoint", "waypoint_version", version.String(),
		"redis_mode", "cluster", "process_id", os.Getpid(), "uptime_in_seconds", int(time.Since(s.born).Seconds()))
	section("Clients", "connected_clients", clients, "maxclients", s.MaxClients())
	section("Memory", "used_memory", status.MemoryBytes, "used_memory_rss", residentBytes(), "used_memory_logs", status.LogBytes, "maxmemory", limit)
	section("Persistence", "loading", bit(c.host == nil))
	section("Stats", "total_connections_received", accepted, "rejected_connections", rejected,
		"total_commands_processed", traffic.Total().Calls(), "keyspace_hits", traffic.Hits, "keyspace_misses", traffic.Misses, "expired_keys", status.Expirations,
		"reads", status.Counters.Reads, "writes", status.Counters.Writes, "forwarded", status.Counters.Forwarded,
		"round_microseconds", status.Round.Duration().Microseconds(), "refusals", status.Counters.Refusals, "evicted_keys", status.Counters.Evictions, "keys", keys, "hedges", status.Counters.Hedges,
		"bulk_load_rest_ms", time.Duration(s.loadsRested.Load()).Milliseconds())
	section("Replication", "role", "master", "seats", len(status.Replicas), "ready", bit(status.Ready),
		"visibility_lag_ms", int64(visibility/stamp.Millisecond), "replication_lag_ms", int64(replication/stamp.Millisecond),
		"repairs", status.Counters.Repairs, "copies", status.Counters.Copies,
		"peer_messages_sent", status.Counters.MessagesSent, "peer_sent_bytes", status.Counters.BytesSent)
	section("Repair", repairStats(&status.Counters.Counters)...)
	section("Relay", "relay_attached", bit(relayed.Attached), "relayed_links", relayed.Links, "relay_fallbacks", relayed.Fallbacks)
	section("CPU", "used_cpu_sys", seconds(usage.Stime), "used_cpu_user", seconds(usage.Utime))
	section("Commandstats", commandStats(&traffic)...)
	section("Latencystats", latencyStats(&traffic)...)
	section("Cluster", "cluster_enabled", 1)
	section("Keyspace", keyspaceStats(keys, expiring)...)
	c.out = c.version.AppendVerbatim(c.out, text.String())
	return nil
}

// keyspaceStats has no line for an empty database, and an avg_ttl of zero for unknown, as in Redis.
func keyspaceStats(keys, expiring int) []any {
	if keys == 0 {
		return nil
	}
	return []any{"db0", fmt.Sprintf("keys=%d,expires=%d,avg_ttl=0", keys, expiring)}
}

func commandStats(traffic *survey.Traffic) (fields []any) {
	for _, name := range slices.Sorted(maps.Keys(traffic.Commands)) {
		calls, micros := traffic.Commands[name].Calls(), traffic.Commands[name].Sum.Microseconds()
		fields = append(fields, "cmdstat_"+name, fmt.Sprintf("calls=%d,usec=%d,usec_per_call=%.2f", calls, micros, float64(micros)/float64(calls)))
	}
	return fields
}

func latencyStats(traffic *survey.Traffic) (fields []any) {
	for _, name := range slices.Sorted(maps.Keys(traffic.Commands)) {
		at := func(share float64) int64 { return traffic.Commands[name].Quantile(share).Microseconds() }
		fields = append(fields, "latency_percentiles_usec_"+name, fmt.Sprintf("p50=%d.000,p99=%d.000,p99.9=%d.000", at(0.5), at(0.99), at(0.999)))
	}
	return fields
}

// residentBytes is zero if the system does not say.
func residentBytes() uint64 {
	memory, err := (&process.Process{Pid: int32(os.Getpid())}).MemoryInfo()
	if err != nil {
		return 0
	}
	return memory.RSS
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}

// config answers CONFIG GET for the settings that tools ask about.
func (c *conn) config(args [][]byte) error {
	if is(args[1], "SET") && len(args) == 4 && is(args[2], "notify-keyspace-events") {
		return c.setKeyEvents(args[3])
	}
	if !is(args[1], "GET") || len(args) < 3 {
		return refusal("CONFIG "+quote(args[1]), "settings come from flags, the environment and the configuration file")
	}
	var fields []any
	for _, pattern := range args[2:] {
		matches, err := glob.Compile(bytes.ToLower(pattern))
		if err != nil {
			return err
		}
		for _, setting := range [][2]string{
			{"appendonly", "yes"}, {"databases", "1"}, {"maxclients", strconv.Itoa(c.server.MaxClients())},
			{"maxmemory", strconv.FormatInt(c.host.MemoryLimit(), 10)}, {"notify-keyspace-events", keyEvents}, {"save", ""}, {"timeout", "0"},
			{"slowlog-log-slower-than", strconv.FormatInt(slowAfter.Microseconds(), 10)}, {"slowlog-max-len", strconv.Itoa(slowEntries)},
		} {
			if matches([]byte(setting[0])) && !slices.Contains(fields, any(setting[0])) {
				fields = append(fields, setting[0], setting[1])
			}
		}
	}
	c.out = c.appendFields(c.out, fields...)
	return nil
}

func repairStats(c *replica.Counters) []any {
	fields := []any{"replicated_writes", c.Taken, "repeated_writes", c.Repeated}
	for why, n := range c.RepairsBy {
		fields = append(fields, "repairs_"+replica.CauseNames[why], n)
	}
	return fields
}
