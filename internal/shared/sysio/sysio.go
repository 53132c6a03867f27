// Package sysio reads and writes without telling Go's scheduler, for calls that
// do not wait: those on non-blocking sockets. For calls on files, which may
// wait, it tells the scheduler beforehand.
//
// An ordinary call wakes the runtime's monitor thread, which then polls, and
// hands the processor to another thread if the call takes over 20 µs. Those
// context switches cost a busy node more than the calls do.
package sysio
