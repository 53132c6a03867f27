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
	// Unless keyStep is zero, its arguments have further keys, so far apart from keysFrom on.
	keysFrom, keyStep int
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

func writer(on Type, name string, arity int, run handler) *Spec {
	s := reader(on, name, arity, run)
	s.Writes = true
	return s
}

func (s *Spec) withKeys(from, step int) { s.keysFrom, s.keyStep = from, step }

// A command's place here is its code, so a change of order changes the peer protocol.
func init() {
	reader(anyType, "exists", -2, (*Runner).exists).withKeys(0, 1)
	reader(anyType, "type", 2, (*Runner).keyType)
	reader(anyType, "ttl", 2, lapse(stamp.Second, true))
	reader(anyType, "pttl", 2, lapse(stamp.Millisecond, true))
	reader(anyType, "expiretime", 2, lapse(stamp.Second, false))
	reader(anyType, "pexpiretime", 2, lapse(stamp.Millisecond, false))
	writer(anyType, "del", -2, (*Runner).del).withKeys(0, 1)
	writer(anyType, "unlink", -2, (*Runner).del).withKeys(0, 1)
	writer(anyType, "rename", 3, rename(false)).withKeys(0, 1)
	writer(anyType, "renamenx", 3, rename(true)).withKeys(0, 1)
	writer(anyType, "persist", 2, (*Runner).persist)
	for _, name := range []string{"expire", "pexpire", "expireat", "pexpireat"} {
		writer(anyType, name, -3, expire(name))
	}

	reader(String, "get", 2, (*Runner).get)
	reader(anyType, "mget", -2, (*Runner).mget).withKeys(0, 1)
	reader(String, "strlen", 2, (*Runner).strlen)
	reader(String, "getrange", 4, (*Runner).getRange)
	writer(anyType, "set", -3, (*Runner).set)
	writer(anyType, "mset", -3, (*Runner).mset).withKeys(1, 2)
	writer(anyType, "setnx", 3, (*Runner).setNX)
	writer(anyType, "msetnx", -3, (*Runner).msetNX).withKeys(1, 2)
	writer(anyType, "holdall", -4, (*Runner).holdAll).withKeys(2, 1)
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

	reader(Hash, "hget", 3, (*Runner).getField)
	reader(Hash, "hmget", -3, (*Runner).getFields)
	reader(Hash, "hgetall", 2, (*Runner).getAllFields)
	reader(Hash, "hkeys", 2, (*Runner).fieldNames)
	reader(Hash, "hvals", 2, (*Runner).fieldValues)
	reader(Hash, "hlen", 2, (*Runner).length)
	reader(Hash, "hexists", 3, (*Runner).has)
	reader(Hash, "hstrlen", 3, (*Runner).fieldLength)
	reader(Hash, "hscan", -3, scan(Hash))
	writer(Hash, "hset", -4, setFields("hset"))
	writer(Hash, "hmset", -4, setFields("hmset"))
	writer(Hash, "hsetnx", 4, (*Runner).setNewField)
	writer(Hash, "hdel", -3, (*Runner).drop)
	writer(Hash, "hincrby", 4, (*Runner).incrField)
	writer(Hash, "hincrbyfloat", 4, (*Runner).incrFieldByFloat)

	reader(Set, "smembers", 2, (*Runner).members)
	reader(Set, "sismember", 3, (*Runner).has)
	reader(Set, "smismember", -3, (*Runner).areMembers)
	reader(Set, "scard", 2, (*Runner).length)
	reader(Set, "sscan", -3, scan(Set))
	writer(Set, "sadd", -3, (*Runner).addMembers)
	writer(Set, "srem", -3, (*Runner).drop)
	writer(Set, "spop", -2, (*Runner).popMembers)

	reader(SortedSet, "zscore", 3, (*Runner).score)
	reader(SortedSet, "zmscore", -3, (*Runner).scores)
	reader(SortedSet, "zcard", 2, (*Runner).length)
	reader(SortedSet, "zcount", 4, (*Runner).countScored)
	reader(SortedSet, "zrank", 3, rank(left))
	reader(SortedSet, "zrevrank", 3, rank(right))
	reader(SortedSet, "zrange", -4, listScored(query{open: true}))
	reader(SortedSet, "zrevrange", -4, listScored(query{backward: true}))
	reader(SortedSet, "zrangebyscore", -4, listScored(query{byScore: true}))
	reader(SortedSet, "zrevrangebyscore", -4, listScored(query{byScore: true, backward: true}))
	reader(SortedSet, "zscan", -3, scan(SortedSet))
	writer(SortedSet, "zadd", -4, (*Runner).addScored)
	writer(SortedSet, "zincrby", 4, (*Runner).incrScore)
	writer(SortedSet, "zrem", -3, (*Runner).drop)
	writer(SortedSet, "zremrangebyrank", 4, removeScored(query{}))
	writer(SortedSet, "zremrangebyscore", 4, removeScored(query{byScore: true}))
	writer(SortedSet, "zpopmin", -2, popScored(left))
	writer(SortedSet, "zpopmax", -2, popScored(right))

	reader(List, "llen", 2, (*Runner).length)
	reader(List, "lindex", 3, (*Runner).element)
	reader(List, "lrange", 4, (*Runner).listRange)
	writer(List, "lpush", -3, push(left, true))
	writer(List, "rpush", -3, push(right, true))
	writer(List, "lpushx", -3, push(left, false))
	writer(List, "rpushx", -3, push(right, false))
	writer(List, "lpop", -2, pop("lpop", left))
	writer(List, "rpop", -2, pop("rpop", right))
	writer(List, "lset", 4, (*Runner).setElement)
	writer(List, "lrem", 4, (*Runner).removeElements)
	writer(List, "ltrim", 4, (*Runner).trim)

	writer(anyType, "put", -4, (*Runner).put)
	reader(anyType, "wp.part", 3, (*Runner).part)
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
func (s *Spec) takes(args int) bool {
	return args+2 == s.Arity || s.Arity < 0 && args+2 >= -s.Arity && (s.keyStep < 2 || args%2 == 1)
}
