package server

import "syscall"

// MaxClients returns the most connections that are served at once: Config's, or
// fewer if the process may not open enough files. That limit may change at any time.
func (s *Server) MaxClients() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only on bad arguments
	files := int(min(limit.Cur, 1<<30))
	return min(s.cfg.MaxClients, max(files-max(minSpareFiles, files/8), files/4))
}
