// Command program is built with the released Go client. Its arguments are servers.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync"

	"github.com/waypoint-cache/waypoint/client"
)

const branches = 200

func main() {
	for _, routing := range []client.Routing{client.Nearest, client.Direct} {
		cache, err := client.Dial(context.Background(), client.Options{Addrs: os.Args[1:], Routing: routing})
		must(err)
		parent, want := client.NewSession(), fmt.Sprint("routing ", routing)
		ctx := client.WithSession(context.Background(), parent)
		must(cache.Set(ctx, "parent", []byte(want), 0))
		keys, start := make([]string, branches), parent.Fork()
		var running sync.WaitGroup
		for i := range keys {
			keys[i] = fmt.Sprint("branch:", i)
			running.Go(func() {
				branch := start.Fork()
				must(cache.Set(client.WithSession(ctx, branch), keys[i], []byte(want), 0))
				must(parent.Merge(branch.Export()))
			})
		}
		running.Wait()
		for _, read := range []func(context.Context, ...string) ([][]byte, error){cache.MGet, cache.GetEach} {
			hopped, err := client.Import(parent.Export())
			must(err)
			values, err := read(client.WithSession(ctx, hopped), keys...)
			must(err)
			for i, key := range keys {
				if string(values[i]) != want {
					log.Fatalf("%s is %q, not %q", key, values[i], want)
				}
			}
		}
		_, err = cache.GetOrLoad(ctx, "loaded "+want, 0, func(context.Context) ([]byte, error) { return []byte(want), nil })
		must(err)
		must(cache.Close())
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
