package keycmd

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// Spec describes a command.
type Spec struct {
	// Name is in lower case.
	Name string
	// Arity counts the name and the key, as Redis's does. A negative one is a minimum.
	Arity  int
	Writes bool

	// on is the type of value that it takes. Any other gives ErrWrongType.
	on Type
	// run appends the reply, or returns an error before it has changed anything.
	run  handler
	code byte
}

// A handler's arguments are those after the key.
type handler func(r *Runner, args [][]byte) error

const anyType Type = 255

var (
	specs  []*Spec
	byName = map[string]*Spec{}
)

func reader(on Type, name string, arity int, run handler) *Spec {
	s := &Spec{Name: name, Arity: arity, on: on, run: run, code: byte(len(specs))}
	specs, byName[name] = append(specs, s), s
	return s
}

func writer(on Type, name string, arity int, run handler) { reader(on, name, arity, run).Writes = true }

// A command's place here is its code, so a change of order changes the peer protocol.
func init() {
	reader(anyType, "exists", 2, (*Runner).exists)
	reader(anyType, "type", 2, (*Runner).keyType)
	reader(anyType, "ttl", 2, lapse(stamp.Second, true))
	reader(anyType, "pttl", 2, lapse(stamp.Millisecond, true))
	reader(anyType, "expiretime", 2, lapse(stamp.Second, false))
	reader(anyType, "pexpiretime", 2, lapse(stamp.Millisecond, false))
	writer(anyType, "del", 2, (*Runner).del)
	writer(anyType, "unlink", 2, (*Runner).del)
	writer(anyType, "persist", 2, (*Runner).persist)
	for _, name := range []string{"expire", "pexpire", "expireat", "pexpireat"} {
		writer(anyType, name, -3, expire(name))
	}

	reader(String, "get", 2, (*Runner).get)
	reader(anyType, "mget", 2, (*Runner).mget)
	reader(String, "strlen", 2, (*Runner).strlen)
	reader(String, "getrange", 4, (*Runner).getRange)
	writer(anyType, "set", -3, (*Runner).set)
	writer(anyType, "mset", 3, (*Runner).set)
	writer(anyType, "setnx", 3, (*Runner).setNX)
	writer(anyType, "msetnx", 3, (*Runner).setNX)
	writer(anyType, "setex", 4, setWithTTL("setex", stamp.Second))
	writer(anyType, "psetex", 4, setWithTTL("psetex", stamp.Millisecond))
	writer(String, "getset", 3, (*Runner).getSet)
	writer(String, "getdel", 2, (*Runner).getDel)
	writer(String, "getex", -2, (*Runner).getEx)
	writer(String, "delifeq", 3, (*Runner).delIfEqual)
	writer(String, "append", 3, (*Runner).appendText)
	writer(String, "incr", 2, count(1))
	writer(String, "incrby", 3, count(1))
	writer(String, "decr", 2, count(-1))
	writer(String, "decrby", 3, count(-1))
	writer(String, "incrbyfloat", 3, (*Runner).incrByFloat)
}

// Specs returns every command. The caller must not change them.
func Specs() []*Spec { return specs }

// Find returns the command of a name in any case, or nil.
func Find(name []byte) *Spec {
	var lower [24]byte
	if len(name) > len(lower) {
		return nil
	}
	for i, b := range name {
		lower[i] = b
		if b-'A' < 26 {
			lower[i] += 'a' - 'A'
		}
	}
	return byName[string(lower[:len(name)])]
}

// takes reports whether so many arguments may follow the key.
func (s *Spec) takes(args int) bool { return args+2 == s.Arity || s.Arity < 0 && args+2 >= -s.Arity }

// Variadic reports whether Redis's command of this name takes more keys than the one here.
func (s *Spec) Variadic() bool {
	switch s.Name {
	case "exists", "del", "unlink", "mget", "mset", "msetnx":
		return true
	}
	return false
}
