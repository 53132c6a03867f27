package script

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"sync"

	lua "github.com/yuin/gopher-lua"
)

const (
	// MaxSourceBytes bounds the time to compile a script, for which a node's other calls wait.
	MaxSourceBytes = 32 << 10
	// cacheBytes bounds what is in a cache. Each entry counts as entryBytes more.
	cacheBytes = 4 << 20
	entryBytes = 256
	chunkName  = "user_script"
)

// cache has two generations. When the young one is full, it drops whatever was not used during that.
type cache[T any] struct {
	mu         sync.Mutex
	young, old map[string]cached[T]
	bytes      int
}

type cached[T any] struct {
	value T
	bytes int
}

func (c *cache[T]) get(key []byte) (T, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.young[string(key)]
	if !ok {
		if e, ok = c.old[string(key)]; ok {
			c.add(string(key), e)
		}
	}
	return e.value, ok
}

func (c *cache[T]) put(key []byte, value T, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(string(key), cached[T]{value, bytes + entryBytes})
}

func (c *cache[T]) add(key string, e cached[T]) {
	if c.young == nil || c.bytes > cacheBytes/2 {
		c.young, c.old, c.bytes = map[string]cached[T]{}, c.young, 0
	}
	c.young[key], c.bytes = e, c.bytes+e.bytes
}

// programs has compiled scripts by their sources. They never change, so a process's machines share them.
var programs cache[*lua.FunctionProto]

// compile also reports whether it has had to translate the source.
func compile(source []byte) (_ *lua.FunctionProto, translated bool, _ error) {
	if len(source) > MaxSourceBytes {
		return nil, false, fmt.Errorf("ERR a script of %d bytes is over the limit of %d", len(source), MaxSourceBytes)
	}
	if program, ok := programs.get(source); ok {
		return program, false, nil
	}
	program, err := translate(source)
	if err != nil {
		return nil, true, fmt.Errorf("ERR Error compiling script (new function): %.256s", strings.Join(strings.Fields(err.Error()), " "))
	}
	programs.put(source, program, len(source)+trim(program))
	return program, true, nil
}

// trim frees the spare room that the compiler leaves in each function, and returns about how many bytes remain.
func trim(f *lua.FunctionProto) int {
	const functionBytes, instructionBytes, namedBytes = 1024, 16, 96
	f.Code, f.DbgSourcePositions, f.DbgCalls = slices.Clone(f.Code), slices.Clone(f.DbgSourcePositions), slices.Clone(f.DbgCalls)
	f.Constants, f.FunctionPrototypes = slices.Clone(f.Constants), slices.Clone(f.FunctionPrototypes)
	f.DbgLocals, f.DbgUpvalues = slices.Clone(f.DbgLocals), slices.Clone(f.DbgUpvalues)
	size := functionBytes + instructionBytes*len(f.Code) + namedBytes*(len(f.Constants)+len(f.DbgCalls)+len(f.DbgLocals)+len(f.DbgUpvalues))
	for _, inner := range f.FunctionPrototypes {
		size += trim(inner)
	}
	return size
}

func translate(source []byte) (program *lua.FunctionProto, err error) {
	defer func() {
		if failure := recover(); failure != nil { // no script may stop the node
			err = fmt.Errorf("%v", failure)
		}
	}()
	chunk, err := parseAndRewrite(source)
	if err != nil {
		return nil, err
	}
	return lua.Compile(chunk, chunkName)
}

// Digest returns the name of a script in EVALSHA.
func Digest(source []byte) []byte {
	sum := sha1.Sum(source)
	return hex.AppendEncode(nil, sum[:])
}

// Library has the scripts that a server has been given lately. Any goroutine may use it.
type Library struct{ sources cache[[]byte] }

// Load adds a script, if it compiles. An error's text is fit for a reply.
func (l *Library) Load(source []byte) (digest []byte, err error) {
	if _, _, err := compile(source); err != nil {
		return nil, err
	}
	if digest = Digest(source); l.Source(digest) == nil {
		l.sources.put(digest, append([]byte{}, source...), len(source))
	}
	return digest, nil
}

// Source returns the script with a digest, or nil. The caller must not change it.
func (l *Library) Source(digest []byte) []byte {
	if len(digest) != 2*sha1.Size {
		return nil
	}
	source, _ := l.sources.get(bytes.ToLower(digest))
	return source
}

// Flush forgets every script.
func (l *Library) Flush() {
	l.sources.mu.Lock()
	defer l.sources.mu.Unlock()
	l.sources.young, l.sources.old = nil, nil
}
