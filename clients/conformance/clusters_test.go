//go:build node

package conformance

// A service that is pointed at the wrong cluster must not read as if the task had no past.
func wrongCluster(s *stage) {
	wrong := []string{s.second.Node("us-east-2").Addr}
	s.want("ok", s.east, s.set("fare", "455"))
	written := s.token
	for _, call := range []step{s.get("fare"), s.mget("fare", "seat"), s.set("fare", "399"), s.load("fare", func() string { return "399" })} {
		s.token = written
		s.want("!BADTOKEN", wrong, call)
	}
}
