package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// A writer in another process follows a script, from which a reader works out every right answer.
// Write n has the time n. One in four is of the hot key, and the others go round the rest.
const (
	scriptKeys, scriptLag = 20_000, 3000
	// The store is cleared after each era.
	scriptEra = 25 * scriptKeys
	// The writer publishes its progress in a root of its own.
	scriptShard, progressRoot = 0, 1
	writerVariable            = "WAYPOINT_TEST_WRITER"
)

type progress struct{ generation, written atomic.Uint64 }

func scriptKey(n uint64) []byte { return strconv.AppendUint(nil, n%scriptKeys*min(n%4, 1), 10) }

// scriptValue returns nil for a delete. Every fourth round deletes most keys, so that the table shrinks.
func scriptValue(n uint64) []byte {
	dice := rand.NewPCG(n, 0).Uint64()
	if (dice%8 == 0) != (n/scriptKeys%4 == 3) {
		return nil
	}
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, n), []int{1, 40, 40, 40, 1 + int(dice>>8%200)}[dice>>32%5])
}

// lastWrite returns that of a key by the time of write n, or false if this era has none.
func lastWrite(key, n uint64) (_ uint64, ok bool) {
	ago := (n + scriptKeys - key) % scriptKeys
	if key%4 == 0 {
		ago = n % 4
	}
	return n - ago, ago <= n%scriptEra
}

func followScript(s *Store, reclaimer *Reclaimer, n uint64) {
	at := stamp.Time(n)
	e := &Entry{From: at, Safe: at, Coordinator: uint8(1 + n%3), Record: Record{Version: stamp.Version{Time: at}}}
	if e.Own(scriptKey(n), scriptValue(n)); len(e.Value) == 0 {
		e.Flags = Dead
	}
	s.Add(e)
	if n%64 == 0 {
		s.Step(&stamp.Vector{at - scriptLag})
		s.Settle(math.MaxInt)
	}
	if n%1024 == 0 {
		s.Limits.Purge, s.lapses.sweptTo = at-scriptLag, -sweepEvery
		reclaimer.Reclaim([]*Store{s}, Goal{TombstoneBytes: math.MaxInt64})
		s.settled.Arena().Compact(64 << 10)
	}
}

// runWriter sends its store through file 3, and writes until the other end is closed.
func runWriter(t *testing.T) {
	arena := testutil.Must(slab.NewShared())
	s, reclaimer, done := New(arena), NewReclaimer(scratch.InMemory(), false), (*progress)(arena.Root(progressRoot))
	s.Share(scriptShard, maxRingBytes)
	file := testutil.Must(arena.ReadOnly())
	testutil.NoError(t, errors.Join(unix.Sendmsg(3, []byte{0}, unix.UnixRights(int(file.Fd())), nil, 0), file.Close()))
	go func() {
		_, _ = io.Copy(io.Discard, os.NewFile(3, "reader"))
		os.Exit(1)
	}()
	for n := uint64(scriptEra); ; n++ {
		if n%scriptEra == 0 {
			s.Clear()
		}
		followScript(s, reclaimer, n)
		generation := s.Publish()
		done.written.Store(n)
		done.generation.Store(generation)
	}
}

func startWriter(t *testing.T) (*exec.Cmd, *slab.Mapping) {
	ends := testutil.Must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	theirs := os.NewFile(uintptr(ends[1]), "writer")
	writer := exec.Command(testutil.Must(os.Executable()), "-test.run=^"+t.Name()+"$")
	writer.Env, writer.ExtraFiles, writer.Stderr = append(os.Environ(), writerVariable+"=1"), []*os.File{theirs}, os.Stderr
	testutil.NoError(t, errors.Join(writer.Start(), theirs.Close()))
	t.Cleanup(func() { _, _, _ = writer.Process.Kill(), writer.Wait(), unix.Close(ends[0]) })
	control := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, err := unix.Recvmsg(ends[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil || size == 0 {
		t.Fatalf("no store came: %v", err)
	}
	file := os.NewFile(uintptr(testutil.Must(unix.ParseUnixRights(&testutil.Must(unix.ParseSocketControlMessage(control))[0]))[0]), "store")
	defer file.Close()
	mapping := testutil.Must(slab.Map(file))
	t.Cleanup(mapping.Close)
	return writer, mapping
}

func TestAWriterThatIsBusyPausedOrKilledNeverBlocksOrMisleadsAReader(t *testing.T) {
	if os.Getenv(writerVariable) != "" {
		runWriter(t)
	}
	const pauses, readsEach = 1000, 200
	writer, mapping := startWriter(t)
	rd, done := NewReader(mapping), (*progress)(mapping.Root(progressRoot))
	readSome := func() (sure int) {
		for range readsEach {
			generation, n, i := done.generation.Load(), done.written.Load(), rand.Uint64N(scriptKeys)
			if i%2 == 1 { // one that is about to settle
				i = (n - scriptLag - i%64) % scriptKeys
			}
			key := scriptKey(i)
			rd.Begin(scriptShard, generation)
			got, _ := rd.Find(keyspace.Hash(key), key, &View{At: stamp.Vector{stamp.Time(n)}})
			if !rd.Sure() {
				continue
			}
			var want []byte
			if last, ok := lastWrite(i, n); ok {
				want = scriptValue(last)
			}
			if sure++; !bytes.Equal(got.Value, want) {
				t.Fatalf("after write %d, key %s has version %v and the value %x, not %x", n, key, got.Version, got.Value, want)
			}
		}
		return sure
	}
	awaitState := func(options int) (changed bool) {
		var info unix.Siginfo
		testutil.NoError(t, unix.Waitid(unix.P_PID, writer.Process.Pid, &info, options|unix.WEXITED|unix.WNOWAIT, nil))
		return info.Signo != 0
	}
	var busy, paused int
	for range pauses {
		for goal := done.written.Load() + 500; done.written.Load() < goal; busy += readSome() {
			if awaitState(unix.WNOHANG) {
				t.Fatal("the writer has died")
			}
		}
		testutil.NoError(t, writer.Process.Signal(unix.SIGSTOP))
		awaitState(unix.WSTOPPED)
		paused += readSome()
		testutil.NoError(t, writer.Process.Signal(unix.SIGCONT))
	}
	testutil.NoError(t, writer.Process.Kill())
	awaitState(0)
	t.Logf("sure answers: %d while it ran, %d of %d in pauses, and %d of %d after its death", busy, paused, pauses*readsEach, readSome(), readsEach)
	if paused < pauses*readsEach/2 {
		t.Error("a paused writer keeps readers from most keys")
	}
}

// BenchmarkSharing has a million keys of 300 B, of which the last 3,000 written have yet to settle.
func BenchmarkSharing(b *testing.B) {
	const keys = 1 << 20
	names, value := make([][]byte, keys), make([]byte, 300)
	for i := range names {
		names[i] = fmt.Append(nil, "fare:", i)
	}
	for _, name := range []string{"private", "shared"} {
		arena := slab.New()
		s := New(arena)
		if name == "shared" {
			arena = testutil.Must(slab.NewShared())
			s = New(arena)
			s.Share(0, maxRingBytes)
		}
		at, rd := longAgo, NewReader(arena.Mapping())
		write := func() {
			at++
			e := &Entry{From: at, Safe: at, Coordinator: 1, Record: Record{Version: stamp.Version{Time: at}}}
			e.Own(names[at%keys], value)
			if s.Add(e); at%64 == 0 {
				s.Step(&stamp.Vector{at - scriptLag})
				s.Settle(math.MaxInt)
				s.Publish()
			}
		}
		for range 3 * keys {
			write()
		}
		b.Run(name+"/write", func(b *testing.B) {
			for b.Loop() {
				write()
			}
		})
		b.Run(name+"/read", func(b *testing.B) {
			var from versions = s
			for i, generation := 0, s.Publish(); b.Loop(); i++ {
				if name == "shared" {
					rd.Begin(0, generation)
					from = rd
				}
				key := names[i*7919%keys]
				if r, _ := from.Find(keyspace.Hash(key), key, &Everything); copy(value, r.Value) != len(value) {
					b.Fatal("a key is missing")
				}
			}
		})
		arena.Close()
	}
}
