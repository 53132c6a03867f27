// Package netem carries TCP between TUN devices, with a firewall, a delay, a bandwidth
// cap and loss. The system's own TCP runs over it, with its slow start and its
// back-off. It needs Linux and root, but no queueing discipline of the kernel's.
package netem
