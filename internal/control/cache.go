package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/storage/durable"
)

// cacheFormat numbers the layout of the cached files. Releases up to 2ca5181a wrote the first.
const (
	firstCacheFormat = 1
	cacheFormat      = 2
)

// cache keeps each region's State in a file of its own, so that a change in one
// region rewrites only that.
type cache struct {
	dir string
	// owner is the node's region and name.
	owner string
	// saving guards saved.
	saving sync.Mutex
	saved  versions
	// lock is the directory, once this process has taken it over.
	lock atomic.Pointer[dirLock]
}

func newCache(dir, region, name string) *cache { return &cache{dir: dir, owner: region + "/" + name} }

type cacheFile struct {
	Format int             `json:"format"`
	Owner  string          `json:"owner"`
	State  json.RawMessage `json:"state"`
}

func (c *cache) path(index int) string {
	return filepath.Join(c.dir, fmt.Sprintf("region-%d.json", index))
}

func (c *cache) load(log *slog.Logger) (all states, err error) {
	if err := durable.MkdirAll(c.dir, 0o700); err != nil {
		return all, err
	}
	return c.read(log)
}

// read skips a damaged file, since any other node has a copy.
func (c *cache) read(log *slog.Logger) (all states, err error) {
	for i := range all {
		data, err := os.ReadFile(c.path(i))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return all, err
		}
		var file cacheFile
		var s *State
		err = json.Unmarshal(data, &file)
		if err == nil && file.Format > cacheFormat {
			return all, fmt.Errorf("%s is in format %d, and this release reads only up to %d", c.path(i), file.Format, cacheFormat)
		}
		if err == nil && file.Owner != "" && file.Owner != c.owner {
			return all, fmt.Errorf("%s belongs to the node %q, not %q; each node needs its own --dir", c.dir, file.Owner, c.owner)
		}
		if err = errors.Join(err, json.Unmarshal(file.State, &s)); err == nil {
			if s != nil && s.Retired && file.Format == firstCacheFormat {
				s.RetiredByOldRelease = true
			}
			err = all.merge(s)
		}
		if err != nil {
			log.Warn("skipped a damaged part of the cached map", "file", c.path(i), "error", err)
			continue
		}
		c.saved[s.Index] = s.Version
	}
	return all, nil
}

// CachedMap returns the map that a node last saved in dir, which it leaves as it is. It has no region if there is none.
func CachedMap(dir, region, name string) (*topology.Map, error) {
	all, err := newCache(dir, region, name).read(slog.New(slog.DiscardHandler))
	if err != nil || all.named(region) == nil {
		return new(topology.Map), err
	}
	return all.toMap(), nil
}

// keepCached saves newer States in the background, so that a slow disk never
// keeps a map from the data path. The node's own region is saved at once. The
// others wait, so that a run of changes far away costs one write.
func (a *Agent) keepCached() {
	save := func(all states) {
		if err := a.cache.save(all); err != nil {
			a.cfg.Log.Error("cannot cache the map, so a restart will need another node", "error", err)
		}
	}
	for due := time.After(0); ; {
		all, changed := a.watch()
		save(states{all.named(a.cfg.Region)})
		select {
		case <-changed:
			if due == nil {
				due = time.After(tick)
			}
		case <-due:
			all, _ = a.watch()
			save(all)
			due = nil
		case <-a.ctx.Done():
			all, _ = a.watch()
			save(all)
			return
		}
	}
}

func (c *cache) save(all states) error {
	c.saving.Lock()
	defer c.saving.Unlock()
	for _, s := range all {
		if s == nil || s.Version <= c.saved[s.Index] {
			continue
		}
		data := encode(cacheFile{cacheFormat, c.owner, encode(s)})
		if err := durable.WriteFile(c.path(int(s.Index)), data, 0o600); err != nil {
			return err
		}
		c.saved[s.Index] = s.Version
	}
	return nil
}

// encode is for this package's own types, which hold nothing that JSON refuses.
func encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}
