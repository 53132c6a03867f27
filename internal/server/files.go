package server

import "syscall"

// minSpareFiles is the least of the file descriptors that clients may not have. It
// is for the journal, links, HTTP connections and clients being turned away.
const minSpareFiles = 512

// maxReservedFiles bounds the table of descriptors that is made at the start, to 512 KiB.
const maxReservedFiles = 1 << 16

// MaxClients returns the most connections that are served at once: Config's, or
// fewer if the process may not open enough files. That limit may change at any time.
func (s *Server) MaxClients() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only on bad arguments
	files := int(min(limit.Cur, 1<<30))
	return min(s.cfg.MaxClients, max(files-max(minSpareFiles, files/8), files/4))
}
