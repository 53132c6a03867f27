package report

// Client is what the Go client counts.
type Client struct {
	Commands     int64 `json:"commands"`
	SocketWrites int64 `json:"socket_writes"`
	Retries      int64 `json:"retries"`
	Hedges       int64 `json:"hedges"`
	Failovers    int64 `json:"failovers"`
	LocalHits    int64 `json:"local_hits,omitempty"`
	LocalMisses  int64 `json:"local_misses,omitempty"`
}

// Plus returns c with o added so many times.
func (c Client) Plus(o Client, times int64) Client {
	return Client{
		c.Commands + times*o.Commands, c.SocketWrites + times*o.SocketWrites,
		c.Retries + times*o.Retries, c.Hedges + times*o.Hedges, c.Failovers + times*o.Failovers,
		c.LocalHits + times*o.LocalHits, c.LocalMisses + times*o.LocalMisses,
	}
}

// Generator is what one generator, or several, used in the measured seconds.
type Generator struct {
	GeneratorCPU float64 `json:"generator_cpu_s"`
	Client       Client  `json:"client"`
	// The highest of any one generator.
	BusiestCPUSeconds float64 `json:"busiest_generator_cpu_s"`
	RSSBytes          int64   `json:"generator_rss_bytes"`
	Threads           int     `json:"generator_threads"`
}

func (g *Generator) add(o Generator) {
	*g = Generator{
		g.GeneratorCPU + o.GeneratorCPU, g.Client.Plus(o.Client, 1),
		max(g.BusiestCPUSeconds, o.BusiestCPUSeconds), max(g.RSSBytes, o.RSSBytes), max(g.Threads, o.Threads),
	}
}
