package server

import "syscall"

// MaxClients returns the most connections that are served at once: Config's, or fewer if the
// memory limit has no room for them, or the process may not open enough files. That may change at any time.
func (s *Server) MaxClients() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only on bad arguments
	files := int(min(limit.Cur, 1<<30))
	each := int64(connectionBytes)
	if s.cfg.TLS != nil {
		each = secureConnectionBytes
	}
	room := int((connectionsBytes + s.cfg.MemoryLimit/connectionsShare) / each)
	return min(s.cfg.MaxClients, room, max(files-max(minSpareFiles, files/8), files/4))
}
